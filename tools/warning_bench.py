#!/usr/bin/env python3
"""Times a warning from a window's close to Alertmanager, through load and forecast, on the grid and then on an island.

A minute stands for a quarter hour, so the forecast looks back on 672 results. In each window one more feeder is overloaded.
Every warning's peak is checked, and no other feeder may fire. Needs root, duckdb and prometheus-alertmanager.
"""

import argparse
import datetime as dt
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import duckdb
import requests

PARSER = argparse.ArgumentParser(description=__doc__)
PARSER.add_argument("program", type=Path)
PARSER.add_argument("dir", type=Path, help="a new folder")
PARSER.add_argument("--segments", type=int, default=4)
PARSER.add_argument("--nodes-per-segment", type=int, default=25)
PARSER.add_argument("--feeders", type=int, default=600)
PARSER.add_argument("--meters", type=int, default=5, help="of each feeder")
PARSER.add_argument("--windows", type=int, default=5, help="timed, on each side")
PARSER.add_argument("--sql", type=Path, help="a folder with *NAME*.sql for each of SQL")
ARGS = PARSER.parse_args()
if not os.environ.get("HAS_OWN_NETWORK"):
    SCRIPT = 'ip link set lo up && HAS_OWN_NETWORK=1 exec "$@"'
    os.execvp(
        "unshare",
        ["unshare", "--net", "sh", "-c", SCRIPT, "-", sys.executable, *sys.argv],
    )

PROGRAM, ROOT = ARGS.program.resolve(), Path(ARGS.dir).resolve()
WINDOW_S, WEEK, TREND, STEPS, PERIOD_S, OVERLOAD_KW = 60, 672, 4, 16, 10, 100
LATENESS_S = 2
ALERTMANAGER = "127.0.0.1:9093"
SQL = {
    "readings": "CREATE TABLE readings (meter_id VARCHAR, ts TIMESTAMP, kw DECIMAL(9, 3), PRIMARY KEY (meter_id, ts))"
    " WITH (window_seconds = 60, lateness_seconds = 2, silence_seconds = 15)",
    "meters": "CREATE TABLE meters (meter_id VARCHAR, tx VARCHAR, typical_kw DOUBLE) WITH (lookup = true)",
    "topo": "CREATE TABLE topo (tx VARCHAR, feeder VARCHAR, valid_from TIMESTAMP, valid_to TIMESTAMP) WITH (lookup = true)",
    "ratings": "CREATE TABLE ratings (feeder VARCHAR, rating_kw DOUBLE) WITH (lookup = true)",
    "weather": "CREATE TABLE weather (ts TIMESTAMP, issued INTEGER, temp DOUBLE, PRIMARY KEY (ts)) WITH (window_seconds = 60)",
    "_load": """SELECT feeder, sum(kw) AS kw, count(kw) AS meters, count(*) AS due FROM meters JOIN topo USING (tx)
        LEFT JOIN (SELECT meter_id, avg(kw) AS kw FROM readings GROUP BY 1) USING (meter_id)
        WHERE window_start() >= valid_from AND window_start() < valid_to GROUP BY 1""",
    "forecast": f"""WITH past AS (SELECT feeder, window_start + INTERVAL '{WEEK} minutes' AS t, kw FROM results.load),
        rise AS (SELECT feeder, avg(l.kw - past.kw) AS kw FROM results.load l JOIN past USING (feeder)
                 WHERE t = window_start AND window_start > window_start() - INTERVAL '{TREND} minutes' GROUP BY 1)
        SELECT feeder, t AS for_time, past.kw + rise.kw - 0.3 * (w.temp - old.temp) AS kw FROM past JOIN rise USING (feeder)
        JOIN weather w ON w.ts = t JOIN weather old ON old.ts = t - INTERVAL '{WEEK} minutes'
        WHERE t > window_start() AND t <= window_start() + INTERVAL '{STEPS} minutes'""",
    "overload": f"""SELECT feeder, max(kw) AS peak_kw,
        CASE WHEN bool_or(kw > rating_kw) THEN true WHEN count(kw > rating_kw) = {STEPS} THEN false END AS is_over
        FROM results.forecast JOIN ratings USING (feeder) GROUP BY 1""",
}
HTTP = requests.Session()
HTTP.trust_env = False
# By feeder, the one window in which it is overloaded.
overloads: dict[int, int] = {}
has_ended = threading.Event()


def xorcast(words: str) -> str:
    return subprocess.check_output(
        [PROGRAM, *words.split(), "--cluster", "c"], cwd=ROOT, text=True
    )


def now() -> int:
    """Windows count in minutes since 1970."""
    return int(time.time()) // WINDOW_S


def iso(unix_s: int) -> str:
    return f"{dt.datetime.fromtimestamp(unix_s, dt.UTC):%Y-%m-%dT%H:%M:%SZ}"


def usual_kw(feeder: int, window: int) -> int:
    return 1 + (feeder + window // 3) % 5


def meter_kw(feeder: int, window: int) -> int:
    return OVERLOAD_KW if overloads.get(feeder) == window else usual_kw(feeder, window)


def temp(window: int) -> int:
    return window % 11


def peak_kw(feeder: int, window: int) -> float:
    recent = range(window - TREND + 1, window + 1)
    rise = statistics.mean(
        meter_kw(feeder, it) - usual_kw(feeder, it - WEEK) for it in recent
    )
    return max(
        float(ARGS.meters * (usual_kw(feeder, it - WEEK) + rise))
        - 0.3 * (temp(it) - temp(it - WEEK))
        for it in range(window + 1, window + STEPS + 1)
    )


def write_csv(name: str, header: str, rows: list[str]) -> None:
    (ROOT / f"{name}.csv").write_text("\n".join([header, *rows, ""]))


def fill(first: int, end: int) -> None:
    feeders = range(ARGS.feeders)
    for name, sql in SQL.items():
        (ROOT / f"{name}.sql").write_text(
            next(ARGS.sql.glob(f"*{name}*.sql")).read_text() if ARGS.sql else sql
        )
    for table in ["readings", "meters", "topo", "ratings", "weather"]:
        xorcast(f"table create --schema {table}.sql")
    write_csv(
        "meters",
        "meter_id,tx,typical_kw",
        [f"M{f}-{m},T{f},3" for f in feeders for m in range(ARGS.meters)],
    )
    write_csv(
        "topo",
        "tx,feeder,valid_from,valid_to",
        [f"T{f},F{f},2000-01-01,2100-01-01" for f in feeders],
    )
    write_csv(
        "ratings", "feeder,rating_kw", [f"F{f},{15 * ARGS.meters}" for f in feeders]
    )
    write_csv(
        "weather",
        "ts,issued,temp",
        [f"{iso(it * WINDOW_S)},1,{temp(it)}" for it in range(first, end + 200)],
    )
    for table in ["meters", "topo", "ratings"]:
        xorcast(f"ingest --node n000 --table {table} {table}.csv")
    xorcast("load --table weather weather.csv")
    for start in range(first, end, 100):
        duckdb.execute(f"""COPY (SELECT printf('M%d-%d', f, m) AS meter_id, make_timestamp((w * {WINDOW_S} + s) * 1000000) AS ts,
            1 + (f + w // 3) % 5 AS kw FROM range({start}, {min(start + 100, end)}) a(w), range({ARGS.feeders}) b(f),
            range({ARGS.meters}) c(m), range({LATENESS_S}, {WINDOW_S}, {PERIOD_S}) d(s)) TO '{ROOT}/past.parquet'""")
        xorcast("load --table readings past.parquet")


def stream(segment: int, first: int) -> None:
    """Feeder f is on segment f % segments."""
    api = json.loads((ROOT / "c/cluster.json").read_text())["nodes"][
        (segment + 1) * ARGS.nodes_per_segment - 1
    ]["api"]
    headers = {
        "Authorization": f"Bearer {(ROOT / 'c/write.token').read_text().strip()}"
    }
    feeders, unix_s = (
        range(segment, ARGS.feeders, ARGS.segments),
        first * WINDOW_S + LATENESS_S,
    )
    while not has_ended.wait(max(0, unix_s - time.time())):
        rows = (
            f"M{f}-{m},{iso(unix_s)},{meter_kw(f, unix_s // WINDOW_S)}\n"
            for f in feeders
            for m in range(ARGS.meters)
        )
        url = f"{api}/v1/write?table=readings&ack=box&source=s{segment}"
        if requests.post(
            url, "meter_id,ts,kw\n" + "".join(rows), headers=headers, timeout=90
        ).ok:
            unix_s += PERIOD_S
        else:
            time.sleep(0.5)


def count_results() -> int:
    query = "SELECT count(DISTINCT window_start) FROM results.load"
    words = [str(PROGRAM), "sql", "--cluster", "c", "--provisional", query]
    done = subprocess.run(words, cwd=ROOT, capture_output=True, text=True, check=False)
    return 0 if done.returncode else int(done.stdout.split()[-1])


def firing() -> dict[str, Any]:
    alerts = HTTP.get(f"http://{ALERTMANAGER}/api/v2/alerts", timeout=10).json()
    found = {
        it["labels"]["key"]: it["annotations"] for it in alerts if "key" in it["labels"]
    }
    assert set(found) <= {f"F{it}" for it in overloads}, found
    return found


def time_warning(feeder: int, window: int) -> float:
    """Until it is there. Its figures may be of a provisional result, and must be right within the next window."""
    close, seconds = (window + 1) * WINDOW_S, None
    while True:
        assert time.time() < close + 2 * WINDOW_S, xorcast("warning list")
        if warning := firing().get(f"F{feeder}"):
            seconds = seconds or time.time() - close
            judged = (
                int(dt.datetime.fromisoformat(warning["xorcast_window"]).timestamp())
                // WINDOW_S
            )
            if abs(float(warning["peak_kw"]) - peak_kw(feeder, judged)) < 0.01:
                print(f"  F{feeder}: {seconds:.2f} s", flush=True)
                return seconds
        time.sleep(0.05)


def measure(name: str, feeders: range) -> None:
    trials = list(zip(feeders, range(now() + 1, now() + 1 + ARGS.windows)))
    overloads.update(trials)
    seconds = [time_warning(*it) for it in trials]
    print(
        f"{name}: median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f} s",
        flush=True,
    )


def main(cleanup: ExitStack) -> None:
    ROOT.mkdir()
    (ROOT / "am.yml").write_text(
        json.dumps({"route": {"receiver": "none"}, "receivers": [{"name": "none"}]})
    )
    flags = f"--config.file=am.yml --storage.path=am --cluster.listen-address= --web.listen-address={ALERTMANAGER}"
    cleanup.callback(
        subprocess.Popen(
            ["prometheus-alertmanager", *flags.split()],
            cwd=ROOT,
            stderr=subprocess.DEVNULL,
        ).kill
    )
    cleanup.callback(xorcast, "cluster down")
    xorcast(
        f"cluster up --segments {ARGS.segments} --nodes-per-segment {ARGS.nodes_per_segment} --mbps 20 --threads 1"
    )
    first, start = now() - WEEK - TREND, now() + 2
    fill(first, start)
    cleanup.callback(has_ended.set)
    for segment in range(ARGS.segments):
        threading.Thread(target=stream, args=(segment, start), daemon=True).start()
    xorcast(
        f"schedule set --name load --sql _load.sql --key feeder --count meters --expected due"
        f" --handles-gaps meters --handles-gaps topo --lookback 0 --from {iso(first * WINDOW_S)}"
    )
    while count_results() < max(now(), start + 1) - first:
        time.sleep(10)
    reach = f"--lookback {(WEEK + TREND) * WINDOW_S} --lookahead {STEPS * WINDOW_S} --forecasts --handles-gaps weather"
    print(xorcast(f"schedule set --name forecast --sql forecast.sql {reach}"), end="")
    print(
        xorcast(
            "schedule set --name overload --sql overload.sql --alert feeder --when is_over --handles-gaps ratings"
        ),
        end="",
    )
    xorcast(f"warning set-receiver --name room --url http://{ALERTMANAGER}")
    time.sleep(WINDOW_S)
    measure("grid", range(ARGS.windows))

    leader = int(json.loads(xorcast("status --json"))["leader"][1:])
    island = (leader // ARGS.nodes_per_segment + 1) % ARGS.segments
    xorcast(f"cluster fault isolate {island}")
    measure(
        "island",
        range(ARGS.windows * ARGS.segments + island, ARGS.feeders, ARGS.segments),
    )
    print(f"still firing: {sorted(firing())}")


with ExitStack() as stack:
    main(stack)
