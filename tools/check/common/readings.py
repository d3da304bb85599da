"""Made-up meter readings, and the queries that the checks run on them."""

import random
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any

TABLE = "readings"
SCHEMA = """CREATE TABLE readings (
  ts TIMESTAMP NOT NULL, meter_id VARCHAR NOT NULL, feeder_id VARCHAR NOT NULL, rev INTEGER NOT NULL,
  kw DECIMAL(9, 3), volts DECIMAL(6, 1), file VARCHAR NOT NULL)
"""
HEADER = "ts,meter_id,feeder_id,rev,kw,volts,file"
FEEDERS = 40

# Drops corrected readings, so every row is shuffled. Counting them too shows a row that is delivered twice.
LOAD_SQL = """WITH ranked AS (
  SELECT *, row_number() OVER (PARTITION BY feeder_id, meter_id, ts ORDER BY rev DESC, kw DESC, volts DESC) AS pick,
         count(*) OVER (PARTITION BY feeder_id, ts) AS heard
  FROM readings)
SELECT feeder_id, date_trunc('minute', ts) AS minute, count(*) AS readings, count(DISTINCT meter_id) AS meters,
       sum(heard) AS heard, sum(kw) AS kw_sum,
       percentile_disc(0.95) WITHIN GROUP (ORDER BY kw) AS kw_p95, min(volts) AS volts_min
FROM ranked WHERE pick = 1 GROUP BY 1, 2 ORDER BY 1, 2
"""
# Shuffles every row twice, by unrelated keys, so the first stage's result is stored.
TWO_STAGE_SQL = """WITH totals AS (SELECT *, sum(kw) OVER (PARTITION BY meter_id) AS meter_kw FROM readings),
ranked AS (SELECT *, rank() OVER (PARTITION BY volts ORDER BY meter_kw, kw) AS place FROM totals)
SELECT volts, count(*) AS readings, sum(place * kw) AS weighted, max(meter_id) AS meter, min(ts) AS first
FROM ranked GROUP BY 1 ORDER BY 1
"""
# The reducers write the output themselves, in parts.
SORT_SQL = "SELECT kw, ts, meter_id FROM readings WHERE volts > 246 ORDER BY 1, 2, 3"
# Every row is in the output, so each task's result is large and waits on its reducer.
SORT_ALL_SQL = "SELECT kw, ts, meter_id, volts FROM readings ORDER BY 1, 2, 3, 4"
# The map drops nearly every row, so each batch is mapped by one holder only.
TOP_SQL = """SELECT feeder_id, kw, meter_id, ts FROM readings WHERE volts > 249
QUALIFY row_number() OVER (PARTITION BY feeder_id ORDER BY kw DESC, meter_id, ts) <= 3 ORDER BY 1, 2, 3, 4
"""
# Both sides of the join are too large to broadcast, and their keys are minutes that are worked out in different ways.
MINUTES_SQL = """WITH highs AS (
  SELECT meter_id, date_trunc('second', ts) AS second, date_trunc('minute', ts) AS minute, kw FROM readings WHERE kw > 9)
SELECT r.feeder_id, h.minute, count(*) AS pairs, sum(r.kw - h.kw) AS kw, count(DISTINCT h.second) AS seconds
FROM readings r JOIN highs h ON r.meter_id = h.meter_id AND date_trunc('minute', r.ts) = h.minute AND r.ts = h.second
GROUP BY 1, 2 ORDER BY 1, 2
"""
# Each row of these starts with its file's name, so an output shows which files its job read. In turn, they shuffle
# every row, combine before the shuffle, and have an output that the reducers write in parts.
TELLING_SQL = [
    """WITH totals AS (SELECT *, sum(kw) OVER (PARTITION BY feeder_id, ts) AS feeder_kw FROM readings)
SELECT file, count(*) AS readings, sum(feeder_kw) AS feeder_kw, max(volts) AS volts FROM totals GROUP BY 1 ORDER BY 1
""",
    "SELECT file, feeder_id, count(*) AS readings, sum(kw) AS kw FROM readings GROUP BY 1, 2 ORDER BY 2, 1",
    "SELECT file, meter_id, ts, kw FROM readings WHERE extract(second FROM ts) < 15 ORDER BY kw, meter_id, ts",
]
# These tell their files too. In turn: three shuffles with large results between them, a join and a grouping by minute, and
# a window by minute.
ANALYST_SQL = [
    """WITH totals AS (SELECT *, sum(kw) OVER (PARTITION BY meter_id) AS meter_kw FROM readings),
ranked AS (SELECT *, rank() OVER (PARTITION BY volts ORDER BY meter_kw, kw) AS place FROM totals),
shares AS (SELECT *, max(place) OVER (PARTITION BY kw) AS top FROM ranked)
SELECT file, count(*) AS readings, sum(place * kw) AS weighted, sum(top - place) AS lag FROM shares GROUP BY 1 ORDER BY 1
""",
    """SELECT a.file, date_trunc('minute', a.ts) AS minute, count(*) AS pairs, sum(a.kw - b.kw) AS kw
FROM readings a JOIN readings b
  ON a.meter_id = b.meter_id AND date_trunc('minute', a.ts) = date_trunc('minute', b.ts) AND a.volts = b.volts
GROUP BY 1, 2 ORDER BY 1, 2
""",
    """WITH ranked AS (
  SELECT *, rank() OVER (PARTITION BY feeder_id, date_trunc('minute', ts) ORDER BY kw) AS place FROM readings)
SELECT file, feeder_id, date_trunc('minute', ts) AS minute, sum(place) AS places FROM ranked GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
""",
]


def files_in(output: bytes) -> list[str]:
    return sorted({row.partition(",")[0] for row in output.decode(errors="replace").splitlines()[1:]})


def make_file(name: str, meters: int, segment: int) -> bytes:
    """A minute of each meter. The arguments decide every byte, so a record need not hold the files themselves."""
    dice = random.Random(name)
    minute = dice.randrange(15)
    lines = [HEADER]
    for meter in range(meters):
        home = segment if dice.random() < 0.8 else dice.randrange(segment + 2)
        series = f"{name}-m{meter},s{home}-f{int(FEEDERS * dice.random() ** 2)}"
        for second in range(60):
            for rev in range(1 if dice.random() < 0.98 else 2):
                values = f"{dice.randrange(90_000) / 1000:.3f},{dice.randrange(2200, 2500) / 10:.1f}"
                lines.append(f"2027-01-05T10:{minute:02}:{second:02}Z,{series},{rev},{values},{name}")
    return "\n".join([*lines, ""]).encode()


def make_piece(name: str, meters: int, segment: int, span: Sequence[int]) -> bytes:
    """A box's meters twice a second, between two Unix times of one window. Its name starts with the box's."""
    dice, lines = random.Random(name), [HEADER]
    times = [datetime.fromtimestamp(half / 2, UTC).isoformat() for half in range(2 * span[0], 2 * span[1])]
    for meter in range(meters):
        series = f"{box_of(name)}-m{meter},s{segment if meter % 10 else 0}-f{meter % 7}"
        lines += [
            f"{at},{series},0,{dice.randrange(90_000) / 1000:.3f},{dice.randrange(220, 250)},{name}" for at in times
        ]
    return "\n".join([*lines, ""]).encode()


def box_of(piece: str) -> str:
    return piece.partition("-")[0]


def make(content: dict[str, Any]) -> bytes:
    return make_piece(**content) if "span" in content else make_file(**content)
