#!/usr/bin/env python3
"""Times queries on a local grid of 2 x 8 boxes through each interface, and checks every answer against DuckDB's.

    query_bench.py PROGRAM DIR [METERS]

The first run fills DIR with a day of readings and the main job's 96 results, and later runs use them again.
Needs duckdb, curl, psql and, for the default of 9,600 meters, 20 GB of disk.
"""

import csv
import datetime as dt
import hashlib
import json
import statistics
import subprocess
import sys
import time
from pathlib import Path

import duckdb

EXAMPLES = Path(__file__).resolve().parent.parent / "examples"
BOXES, WINDOWS, READING_GAP_S, REPEATS = 16, 96, 20, 9
METERS = int(sys.argv[3]) if len(sys.argv) > 3 else 9600
FEEDERS = METERS // 4
WINDOW = dt.timedelta(minutes=15)
PROGRAM, ROOT = (Path(path).resolve() for path in sys.argv[1:3])
CLUSTER = ROOT / "cluster"


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def xorcast(*words: str | Path) -> str:
    return run(PROGRAM, *words, "--cluster", CLUSTER)


def name_of(window: dt.datetime) -> str:
    return f"{window:%Y-%m-%dT%H:%MZ}"


def fill(db: duckdb.DuckDBPyConnection) -> None:
    now = dt.datetime.now(dt.UTC).replace(minute=0, second=0, microsecond=0, tzinfo=None)
    windows = [now + (index - WINDOWS) * WINDOW for index in range(WINDOWS)]
    db.execute(f"""
        CREATE TABLE readings AS SELECT TIMESTAMP '{windows[0]}' + to_seconds(second) AS ts,
          printf('M%06d', meter) AS meter_id, printf('F%04d', meter % {FEEDERS}) AS feeder_id, 0 AS rev,
          (hash(meter, second) % 9000 / 1000)::DECIMAL(9, 3) AS kw,
          (hash(second, meter) % 900 / 1000)::DECIMAL(9, 3) AS kvar,
          (225 + hash(meter + second) % 100 / 10)::DECIMAL(6, 1) AS volts
        FROM range(0, {WINDOWS * WINDOW.seconds}, {READING_GAP_S}) s(second), range({METERS}) m(meter) ORDER BY 1""")
    db.execute(f"""
        CREATE SCHEMA results; CREATE TABLE results.load AS
        SELECT *, time_bucket(INTERVAL 15 MINUTE, minute) AS window_start
        FROM ({(EXAMPLES / "feeder_load.sql").read_text()})""")
    xorcast("table", "create", "--schema", EXAMPLES / "schema.sql")
    for window in windows:
        for box in range(BOXES):
            spool = CLUSTER / f"spool/n{box:03}/readings"
            spool.mkdir(exist_ok=True)
            draft, file = spool / ".draft", f"{window:%H%M}.parquet"
            db.execute(f"""
                COPY (FROM readings WHERE ts >= '{window}' AND ts < '{window + WINDOW}'
                      AND feeder_id[2:]::INTEGER % {BOXES} = {box}) TO '{draft}' (FORMAT parquet)""")
            receipt = f"{hashlib.sha256(draft.read_bytes()).hexdigest()}  {file}\n"
            draft.rename(spool / file)
            draft.write_text(receipt)
            draft.rename(spool / f"{name_of(window)}.receipt")
    while any(path.is_file() for path in CLUSTER.glob("spool/**/*")):
        time.sleep(1)
    xorcast("schedule", "set", "--name", "load", "--sql", EXAMPLES / "feeder_load.sql", "--from", name_of(windows[0]))
    for window in windows:
        output = ("--output", ROOT / "load.csv")
        xorcast("schedule", "result", "--name", "load", "--window", name_of(window), "--wait", "900", *output)


def queries(start: dt.datetime) -> dict[str, str]:
    noon, end = start + WINDOWS // 2 * WINDOW, start + WINDOWS * WINDOW
    return {
        "No table": "SELECT 1 AS one",
        "One meter at one time": f"SELECT kw FROM readings WHERE meter_id = 'M000042' AND ts = '{noon}'",
        "One feeder's readings for six hours": f"""SELECT hour(ts) AS hour, max(kw) AS peak FROM readings
            WHERE feeder_id = 'F0042' AND ts >= '{noon}' AND ts < '{noon + 24 * WINDOW}' GROUP BY 1 ORDER BY 1""",
        "One feeder in one result": f"""SELECT max(feeder_peak_kw) AS peak FROM results.load
            WHERE feeder_id = 'F0042' AND window_start = '{noon}'""",
        "A day's roll-up from results": f"""SELECT feeder_id, sum(kw_sum) AS kw FROM results.load
            WHERE window_start >= '{start}' AND window_start < '{end}' GROUP BY 1 ORDER BY 1""",
        "One feeder's day from results": f"""SELECT hour(minute) AS hour, max(feeder_peak_kw) AS peak FROM results.load
            WHERE feeder_id = 'F0042' AND window_start >= '{start}' AND window_start < '{end}' GROUP BY 1 ORDER BY 1""",
        "Sums by feeder over 96 windows": f"""SELECT feeder_id, sum(kw) AS kw FROM readings
            WHERE ts >= '{start}' AND ts < '{end}' GROUP BY 1 ORDER BY 1""",
    }


def clients(sql: str) -> dict[str, list[str | Path]]:
    node = json.loads((CLUSTER / "cluster.json").read_text())["nodes"][BOXES - 3]
    token = (CLUSTER / "analyst.token").read_text().strip()
    bearer = f"Authorization: Bearer {token}"
    return {
        "command": [PROGRAM, "sql", "--cluster", CLUSTER, sql],
        "curl": ["curl", "-sSf", "-H", bearer, f"{node['api']}/v1/sql", "--json", json.dumps({"sql": sql})],
        "psql": ["psql", "-X", "--csv", f"postgresql://me:{token}@{node['postgres']}", "-c", sql],
    }


def measure(db: duckdb.DuckDBPyConnection) -> None:
    for label, sql in queries(db.execute("SELECT min(ts) FROM readings").fetchall()[0][0]).items():
        began = time.monotonic()
        expected = [[str(cell) for cell in row] for row in db.execute(sql).fetchall()]
        figures = [f"DuckDB {1000 * (time.monotonic() - began):.0f}"]
        for client, command in clients(sql).items():
            times_ms = []
            for _ in range(REPEATS):
                began = time.monotonic()
                answer = run(*command)
                times_ms.append(1000 * (time.monotonic() - began))
                assert list(csv.reader(answer.splitlines()))[1:] == expected, f"{client}: {sql}"
            figures.append(f"{client} {statistics.median(times_ms):.0f} (worst {max(times_ms):.0f})")
        print(f"{label}, in ms:", ", ".join(figures), flush=True)


def main() -> None:
    is_new = not ROOT.exists()
    xorcast("cluster", "up", "--segments", "2", "--nodes-per-segment", "8")
    try:
        with duckdb.connect(ROOT / "twin.duckdb") as db:
            if is_new:
                fill(db)
            # A grid that has just started or been filled has work of its own.
            time.sleep(30)
            measure(db)
    finally:
        xorcast("cluster", "down")


if __name__ == "__main__":
    main()
