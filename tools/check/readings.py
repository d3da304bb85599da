"""Made-up meter readings, and the queries that the checks run on them."""

import random

TABLE = "readings"
SCHEMA = """CREATE TABLE readings (
  ts TIMESTAMP NOT NULL, meter_id VARCHAR NOT NULL, feeder_id VARCHAR NOT NULL, rev INTEGER NOT NULL,
  kw DECIMAL(9, 3), volts DECIMAL(6, 1), file VARCHAR NOT NULL)
"""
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
# Each row of these starts with its file's name, so an output shows which files its job read. In turn, they shuffle
# every row, combine before the shuffle, and have an output that the reducers write in parts.
TELLING_SQL = [
    """WITH totals AS (SELECT *, sum(kw) OVER (PARTITION BY feeder_id, ts) AS feeder_kw FROM readings)
SELECT file, count(*) AS readings, sum(feeder_kw) AS feeder_kw, max(volts) AS volts FROM totals GROUP BY 1 ORDER BY 1
""",
    "SELECT file, feeder_id, count(*) AS readings, sum(kw) AS kw FROM readings GROUP BY 1, 2 ORDER BY 2, 1",
    "SELECT file, meter_id, ts, kw FROM readings WHERE extract(second FROM ts) < 15 ORDER BY kw, meter_id, ts",
]


def files_in(output: bytes) -> list[str]:
    return sorted({row.partition(",")[0] for row in output.decode(errors="replace").splitlines()[1:]})


def make_file(name: str, meters: int, segment: int) -> bytes:
    """A minute of each meter. The arguments decide every byte, so a record need not hold the files themselves."""
    dice = random.Random(name)
    minute = dice.randrange(15)
    lines = ["ts,meter_id,feeder_id,rev,kw,volts,file"]
    for meter in range(meters):
        home = segment if dice.random() < 0.8 else dice.randrange(segment + 2)
        series = f"{name}-m{meter},s{home}-f{int(FEEDERS * dice.random() ** 2)}"
        for second in range(60):
            for rev in range(1 if dice.random() < 0.98 else 2):
                values = f"{dice.randrange(90_000) / 1000:.3f},{dice.randrange(2200, 2500) / 10:.1f}"
                lines.append(f"2027-01-05T10:{minute:02}:{second:02}Z,{series},{rev},{values},{name}")
    return "\n".join([*lines, ""]).encode()
