#!/usr/bin/env python3
"""Times each kind of query in the reference run and in DuckDB, on the main job's data, and compares their row counts.

    cargo build --release -p xorcast-query --example reference
    tests/sql/time_kinds.py INPUT_DIR [KIND...]

Both are charged for the query alone, in CPU nanoseconds an input row. Reading the files is left out.
"""

import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import duckdb

HERE = Path(__file__).parent
REFERENCE = HERE / "../../target/release/examples/reference"
LATEST = "SELECT * FROM readings QUALIFY row_number() OVER (PARTITION BY meter_id, ts ORDER BY rev DESC, kw DESC) = 1"
STEPS = "SELECT feeder_id, kw - lag(kw) OVER (PARTITION BY meter_id ORDER BY ts, rev) AS step FROM readings"
RUNNING = "SELECT feeder_id, sum(kw) OVER (PARTITION BY meter_id ORDER BY ts) AS so_far FROM readings"
KINDS = {
    "total": "SELECT count(*), sum(kw), max(volts) FROM readings",
    "filter": "SELECT * FROM readings WHERE volts > 252 AND kw > 5",
    "combine": "SELECT feeder_id, date_trunc('minute', ts), sum(kw), avg(volts) FROM readings GROUP BY 1, 2",
    "arithmetic": "SELECT feeder_id, avg(kw / volts), max(sqrt(kw * kw + kvar * kvar)) FROM readings GROUP BY 1",
    "many groups": "SELECT feeder_id, ts, sum(kw) FROM readings GROUP BY 1, 2",
    "count distinct": "SELECT feeder_id, count(DISTINCT meter_id) FROM readings GROUP BY 1",
    "distinct rows": "SELECT count(*), sum(kw) FROM (SELECT DISTINCT * FROM readings)",
    "median": "SELECT feeder_id, median(kw) FROM readings GROUP BY 1",
    "one median": "SELECT median(kw) FROM readings",
    "re-key": f"SELECT feeder_id, median(kw) FROM ({LATEST}) GROUP BY 1",
    "lag": f"SELECT feeder_id, max(step) FROM ({STEPS}) GROUP BY 1",
    "running sum": f"SELECT feeder_id, max(so_far) FROM ({RUNNING}) GROUP BY 1",
    "lookup": "SELECT tariff, sum(kw) FROM readings JOIN meters USING (meter_id) GROUP BY 1",
    "self join": "SELECT a.feeder_id, sum(b.kw - a.kw) FROM readings a JOIN readings b USING (meter_id, ts) GROUP BY 1",
    "not in": "SELECT count(*) FROM readings WHERE meter_id NOT IN (SELECT meter_id FROM readings WHERE kw > 9)",
    "subquery": "SELECT feeder_id, count(*) FROM readings WHERE kw > (SELECT avg(kw) FROM readings) GROUP BY 1",
    "top 100": "SELECT * FROM readings ORDER BY kw DESC LIMIT 100",
    "sort": "SELECT * FROM readings ORDER BY kw, meter_id",
}


def main() -> None:
    files = sorted(str(path) for path in Path(sys.argv[1]).glob("*/*"))
    schema = HERE / "tables/readings.sql"
    db = duckdb.connect()
    db.execute(schema.read_text())
    db.execute(
        "INSERT INTO readings BY NAME FROM read_csv(?, all_varchar = true)", [files]
    )
    db.execute(
        "CREATE TABLE meters AS SELECT DISTINCT meter_id, 'T' || hash(meter_id) % 5 AS tariff FROM readings"
    )
    rows = len(db.table("readings"))
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "meters/all").mkdir(parents=True)
        db.execute(f"COPY meters TO '{folder}/meters/all/meters.csv'")
        (folder / "meters.sql").write_text(
            "CREATE TABLE meters (meter_id VARCHAR, tariff VARCHAR)"
        )
        print(f"{rows} rows\n{'kind':16}{'xorcast':>8}{'DuckDB':>8}{'wall s':>8}")
        for kind in sys.argv[2:] or KINDS:
            (folder / "query.sql").write_text(KINDS[kind])
            tables = [
                schema,
                Path(sys.argv[1]),
                folder / "meters.sql",
                folder / "meters",
            ]
            command = [REFERENCE, folder / "query.sql", *tables]
            ours = subprocess.run(command, capture_output=True, check=False)
            times = re.search(r"query (\S+) s, (\S+) CPU", ours.stderr.decode())
            if not times:
                print(f"{kind:16}{ours.stderr.decode().strip()}", flush=True)
                continue
            start = time.process_time()
            ((lines,),) = db.execute(
                f"COPY ({KINDS[kind]}) TO '/dev/null' (USE_TMP_FILE false)"
            ).fetchall()
            theirs = time.process_time() - start
            verdict = (
                ""
                if ours.stdout.count(b"\n") == lines + 1
                else "  the row counts differ"
            )
            print(
                f"{kind:16}{float(times[2]) / rows * 1e9:8.0f}{theirs / rows * 1e9:8.0f}{times[1]:>8}{verdict}",
                flush=True,
            )


if __name__ == "__main__":
    main()
