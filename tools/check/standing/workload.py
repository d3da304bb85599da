"""What the collectors write, and the schedules that read it. A few numbers decide every byte."""

import random
from collections import defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import pairwise

from check.common.product import Json
from check.common.readings import box_of

COLUMNS = """ts TIMESTAMP NOT NULL, meter_id VARCHAR NOT NULL, feeder_id VARCHAR NOT NULL, rev INTEGER NOT NULL,
  kw DECIMAL(9, 3), volts DECIMAL(6, 1), file VARCHAR NOT NULL, stretched TIMESTAMP NOT NULL"""
LOOKUP_COLUMNS = "meter_id VARCHAR NOT NULL, tariff VARCHAR NOT NULL"
METERS = 150
FILES_PER_WINDOW = 5
STRETCHED_WINDOW_S = 900
"""In the column `stretched` a window lasts this long, so that a short one has as many slots as a real one."""
ROLL_UP_WINDOWS = 3
CORRECTION_SHARE = 0.02
WRONG_SHARE = 0.003


def latest_by(time: str) -> str:
    return f"""WITH ranked AS (
  SELECT *, row_number() OVER (PARTITION BY feeder_id, meter_id, {time} ORDER BY rev DESC, kw DESC, volts DESC) AS pick
  FROM readings),
latest AS (SELECT *, sum(kw) OVER (PARTITION BY feeder_id, {time}) AS feeder_kw FROM ranked WHERE pick = 1)
"""


def load_by(time: str) -> str:
    return f"""{latest_by(time)}SELECT feeder_id, date_trunc('minute', {time}) AS minute, count(*) AS readings,
  count(DISTINCT meter_id) AS meters, sum(kw) AS kw_sum, max(feeder_kw) AS peak_kw,
  percentile_disc(0.95) WITHIN GROUP (ORDER BY kw) AS kw_p95, min(volts) AS volts_min
FROM latest GROUP BY 1, 2 ORDER BY 1, 2
"""


def raw_by(time: str) -> str:
    """Has the key of `load_by`, so it can reduce the rows that its schedule keeps. It shows a row that is there twice."""
    return f"""SELECT feeder_id, date_trunc('minute', {time}) AS minute, count(*) AS heard, sum(kw) AS kw_sum,
  percentile_disc(0.5) WITHIN GROUP (ORDER BY volts) AS volts_p50
FROM readings GROUP BY 1, 2 ORDER BY 1, 2
"""


TARIFF_SQL = """SELECT tariff, count(*) AS heard, percentile_disc(0.5) WITHIN GROUP (ORDER BY kw) AS kw_p50
FROM readings JOIN meters USING (meter_id) GROUP BY 1 ORDER BY 1
"""
TOTALS_SQL = "SELECT feeder_id, count(*) AS heard, sum(kw) AS kw, max(file) AS file FROM readings GROUP BY 1 ORDER BY 1"
ROLL_UP_SQL = """SELECT feeder_id, window_start, provisional::INTEGER AS is_provisional,
  sum(readings) AS readings, sum(kw_sum) AS kw_sum, max(peak_kw) AS peak_kw
FROM results.load GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
"""


def time_column(window_s: int) -> str:
    return "ts" if window_s > 60 else "stretched"


def schedules(window_s: int) -> list[Json]:
    time = time_column(window_s)
    # Nothing tells the grid that a stretched minute lies within one window.
    return [
        {"name": "load", "sql": load_by(time), "key_column": "feeder_id", "count_column": "readings", "lookback_s": 0},
        {"name": "raw", "sql": raw_by(time), "lookback_s": 0},
        {"name": "tariffs", "sql": TARIFF_SQL},
        {"name": "totals", "sql": TOTALS_SQL},
        {"name": "roll_up", "sql": ROLL_UP_SQL, "every_s": ROLL_UP_WINDOWS * window_s},
    ]


def deliveries(box: str, segment: int, first: int, end: int, window_s: int) -> Iterator[Json]:
    """Each file, with the receipts that go with it. Half of the boxes' files cross the windows' ends."""
    dice, file_s = random.Random(f"{box}-{first}"), window_s // FILES_PER_WINDOW
    names: defaultdict[int, list[str]] = defaultdict(list)
    for start, stop in pairwise([first, *range(first + dice.choice([1, file_s]), end, file_s), end]):
        name, window = f"{box}-{start}", start // window_s * window_s
        cuts = [start, *(at for at in range(start + 1, stop) if at % window_s == 0), stop]
        pieces = [{"span": span, "rev": 0, "meters": METERS} for span in pairwise(cuts)]
        vouched = [at - window_s for at in cuts[1:] if at % window_s == 0]
        corrected = window - window_s * dice.choice([1, 1, 1, 2, 4])
        if dice.random() < CORRECTION_SHARE and corrected >= first:
            at = corrected + dice.randrange(window_s)
            pieces.append({"span": (at, at + 1), "rev": 1, "meters": dice.choice([1, METERS])})
            vouched += [corrected] if dice.random() < 0.5 else []
        file = {"name": name, "segment": segment, "window_s": window_s, "pieces": pieces, "at": stop}
        for touched in rows_by_window(file):
            names[touched].append(name)
        if dice.random() < WRONG_SHARE:
            yield file | {"name": f"{name}-wrong", "pieces": pieces[:1], "is_wrong": True, "receipts": []}
        yield file | {"is_wrong": False, "receipts": [(it, list(names[it])) for it in vouched]}


def rows_by_window(file: Json) -> dict[int, int]:
    return {
        piece["span"][0] // file["window_s"] * file["window_s"]: piece["meters"] * len(range(*piece["span"]))
        for piece in file["pieces"]
    }


def content_of(file: Json) -> bytes:
    name, dice = file["name"], random.Random(file["name"])
    lines = ["ts,meter_id,feeder_id,rev,kw,volts,file,stretched"]
    for piece in file["pieces"]:
        for second in range(*piece["span"]):
            into = second % file["window_s"]
            stretched = second - into + into * STRETCHED_WINDOW_S // file["window_s"]
            ts, at = (datetime.fromtimestamp(it, UTC).isoformat() for it in (second, stretched))
            lines += [
                f"{ts},{box_of(name)}-m{meter},s{file['segment'] if meter % 10 else 0}-f{meter % 23},{piece['rev']},"
                f"{dice.randrange(90_000) / 1000:.3f},{dice.randrange(2200, 2500) / 10:.1f},{name},{at}"
                for meter in range(piece["meters"])
            ]
    return "\n".join([*lines, ""]).encode()


def lookup_of(name: str, boxes: list[str]) -> bytes:
    dice = random.Random(name)
    rows = (f"{box}-m{meter},t{dice.randrange(12)}\n" for box in boxes for meter in range(METERS))
    return f"meter_id,tariff\n{''.join(rows)}".encode()
