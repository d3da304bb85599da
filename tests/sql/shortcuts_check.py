"""Generated queries must give the same bytes with each shortcut as without. Usage: shortcuts_check.py PATH_TO_XORCAST"""

import datetime as dt
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import requests
from sharing import Sharing

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
SEED = int(os.environ.get("SEED", "0"))
START = int(dt.datetime(2026, 3, 1, tzinfo=dt.UTC).timestamp())
# Enough for a backfill to run them together.
OLD_WINDOWS = range(START, START + 192 * 900, 900)
LIVE_WINDOW_S = 10
TIMES = [
    "ts",
    *(f"date_trunc('{it}', ts)" for it in ["sec", "ms", "minute", "min", "h"]),
    *(f"time_bucket(INTERVAL '{it} seconds', ts)" for it in [5, 90, 120]),
]


def xorcast(words: str) -> None:
    subprocess.run([PROGRAM, *words.split()], cwd=ROOT, check=True, capture_output=True)


def call(method: str, path: str, box: int = 0, **more: Any) -> requests.Response:
    api = json.loads((ROOT / "c/cluster.json").read_text())["nodes"][box]["api"]
    token = (ROOT / "c/admin.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"}
    answer = requests.request(method, api + path, headers=headers, timeout=300, **more)
    assert answer.ok, f"{answer.text} {more.get('json')}"
    return answer


def iso(unix_s: int) -> str:
    return f"{dt.datetime.fromtimestamp(unix_s, dt.UTC):%Y-%m-%dT%H:%M:%SZ}"


def readings(meters: range, times: list[int]) -> str:
    lines = (
        f"{'abc'[meter % 3]},{meter},{text},{(meter * 7 + at**2) % 23 or ''}\n"
        for at, text in zip(times, map(iso, times))
        for meter in meters
    )
    return "k,i,ts,j\n" + "".join(lines)


def reference(sql: str, table: str, files: str) -> str:
    name = uuid.uuid4().hex
    (ROOT / f"{name}.sql").write_text(sql)
    xorcast(
        f"reference --schema {table}.sql --input {files} --sql {name}.sql --output {name}.csv"
    )
    return (ROOT / f"{name}.csv").read_text()


def finished(job: Any) -> tuple[Any, str]:
    asked = {"id": job["job_id"]}
    while job["state"] == "running":
        job = call("GET", "/v1/job", params={**asked, "wait_ms": 60_000}).json()
    output = call("GET", "/v1/job/output", params={**asked, "provisional": "true"})
    return job, output.text


def submit(sql: str, window: int) -> tuple[Any, str]:
    job = {"job_id": uuid.uuid4().hex, "sql": sql, "windows": [iso(window)]}
    return finished(call("POST", "/v1/jobs", json=job | {"provisional": True}).json())


def result(name: str, window: int, rows: int | None = None) -> tuple[Any, str]:
    asked = {"schedule": name, "window": iso(window), "provisional": "true"}
    deadline = time.monotonic() + 300
    while True:
        try:
            job = call("GET", "/v1/result", params=asked | {"shares": "false"}).json()
            assert rows in (None, sum(it["rows"] for it in job["input"].values()))
            return finished(job)
        except AssertionError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def setUpModule() -> None:
    unittest.addModuleCleanup(xorcast, "cluster down --cluster c")
    xorcast("cluster up --cluster c --segments 1 --nodes-per-segment 4 -s 1")
    for table, window_s in [("old", 900), ("live", LIVE_WINDOW_S)]:
        (ROOT / f"{table}.sql").write_text(
            f"CREATE TABLE {table} (k VARCHAR, i BIGINT, ts TIMESTAMP, j INTEGER) WITH (window_seconds = {window_s})"
        )
        xorcast(f"table create --cluster c --schema {table}.sql")
    (ROOT / "wide.sql").write_text(
        (ROOT / "old.sql").read_text().replace("old", "wide")
    )
    # Dense readings are stored in runs, and sparse ones are not.
    dense = [it + second for it in OLD_WINDOWS for second in range(30, 90)]
    (ROOT / "old").mkdir()
    (ROOT / "old/dense.csv").write_text(readings(range(9), dense))
    (ROOT / "old/sparse.csv").write_text(readings(range(6, 24), dense[::45]))
    xorcast("load --cluster c --table old old/dense.csv old/sparse.csv")


class Shortcuts(unittest.TestCase):
    def setUp(self) -> None:
        self.rng = random.Random(f"{SEED} {self.id()}")

    def condition(self, depth: int = 2) -> str:
        if depth and self.rng.random() < 0.6:
            form = self.rng.choice(["({} AND {})", "({} OR {})", "({} OR NOT {})"])
            return form.format(self.condition(depth - 1), self.condition(depth - 1))
        tests = ["k = 'a'", "k IN ('b', 'C', NULL)", "k > 'a'", "upper(k) = 'B'"]
        tests += ["k IS NULL", "i % 4 = 1", "i < 17", "second(ts) < 30"]
        return self.rng.choice(tests)

    def query(self, table: str, test: str = "true") -> str:
        """Its output is short, and tells each row that went into it."""
        if self.rng.random() < 0.5:
            test += f" AND {self.condition()}"
        steps = Sharing(self.rng, f"{table} WHERE {test}", TIMES)
        # A join of such readings by one or two columns would have billions of rows.
        rows = next(it for it in iter(steps.rows, "") if "JOIN" not in it)
        totals = "count(*) AS n, sum(v) AS v, sum(v % 97 * (epoch(ts)::BIGINT % 89 + i)) AS mix"
        return (
            f"SELECT k, i % 5 AS i, max(ts) AS ts, {totals} FROM ({rows}) GROUP BY 1, 2"
        )

    def schedule(self, sql: str, first: int, **reach: int) -> str:
        name = f"s{uuid.uuid4().hex[:8]}"
        request = {"name": name, "sql": sql, "from": iso(first), "lookback_s": 0}
        call("POST", "/v1/schedules", json=request | reach)
        self.addCleanup(xorcast, f"schedule remove --cluster c --name {name}")
        return name

    def test_small_queries_and_filters_in_the_map(self) -> None:
        span = {"from": iso(OLD_WINDOWS.start), "to": iso(OLD_WINDOWS[20])}
        small = 0
        for sql in (self.query("old", f"ts < '{span['to']}'") for _ in range(24)):
            wanted, request = reference(sql, "old", "old"), {"sql": sql, **span}
            job = call("POST", "/v1/queries", json=request).json()["job"]
            self.assertEqual(finished(job)[1], wanted, sql)
            self.assertEqual(call("POST", "/v1/sql", json=request).text, wanted, sql)
            small += call("GET", "/v1/jobs").json()[0]["job_id"] == job["job_id"]
        self.assertTrue(small)

    def test_sifted_queries(self) -> None:
        """The table is too large for a small query, and gains files between two turns of the same queries."""
        (ROOT / "wide").mkdir()
        xorcast("table create --cluster c --schema wide.sql")
        tests = ["i = 7", "i IN (3, 500, 1999, 4000)", "k = 'b' AND (i = 1 OR i = 4)"]
        queries = [self.query("wide", it) for it in tests * 4]

        def ask(box: int) -> None:
            """On a busy machine some take too long, and become jobs."""
            jobs = {it["job_id"] for it in call("GET", "/v1/jobs").json()}
            for sql in queries:
                request = {"sql": sql, "windows": [iso(START)], "provisional": True}
                answer = call("POST", "/v1/sql", box, json=request).text
                self.assertEqual(answer, reference(sql, "wide", "wide"), sql)
            newest = call("GET", "/v1/jobs").json()
            fresh = [it for it in newest if it["job_id"] not in jobs]
            self.assertLess(len(fresh), len(queries) / 2)

        for turn, (meters, seconds) in enumerate([(900, 300), (30_000, 2), (50, 9)]):
            times = [START + 300 * turn + it for it in range(seconds)]
            (ROOT / f"wide/{turn}.csv").write_text(readings(range(meters), times))
            file = f"--table wide --window {iso(START)} wide/{turn}.csv"
            xorcast(f"ingest --cluster c --node n00{turn} {file}")
            ask(0)
        # A box that has kept nothing asks while a holder is away.
        xorcast("cluster fault --cluster c kill n003")
        self.addCleanup(xorcast, "cluster fault --cluster c restart n003")
        ask(1)

    def test_batched_backfills_and_filters_in_volumes(self) -> None:
        for test in ["true", "ts >= window_start() + INTERVAL '20 seconds'"] * 2:
            sql = self.query("old", test)
            name = self.schedule(sql, START)
            outputs = {it: result(name, it)[1] for it in OLD_WINDOWS}
            self.assertIn(f'together, from \\"{name}@', call("GET", "/v1/audit").text)
            for window in OLD_WINDOWS[::47]:
                self.assertEqual(outputs[window], submit(sql, window)[1], sql)
            table = f"results.{name}"
            for condition in (self.condition() for _ in range(8)):
                answers = {
                    call(
                        "POST",
                        "/v1/sql",
                        json={
                            "sql": f"SELECT * FROM {rows} WHERE {condition}",
                            "to": iso(OLD_WINDOWS.stop),
                        },
                    ).text
                    # No filter passes a LIMIT.
                    for rows in [table, f"(SELECT * FROM {table} LIMIT 100000)"]
                }
                self.assertEqual(len(answers), 1, f"{condition} over {sql}")

    def feed_a_window(self, window: int = 0) -> tuple[int, int]:
        """Gives its start and its rows, once it has closed. By default it is the next."""
        window = window or (int(time.time()) // LIVE_WINDOW_S + 1) * LIVE_WINDOW_S
        (ROOT / str(window)).mkdir()
        rows = 0
        for at in range(window, window + 8, 2):
            time.sleep(max(0, at - time.time()))
            for box in range(4):
                text = readings(range(box * 2_000, (box + 1) * 2_000), [at, at + 1])
                key, rows = uuid.uuid4().hex, rows + text.count("\n") - 1
                (ROOT / f"{window}/{key}.csv").write_text(text)
                call("PUT", "/v1/upload", box, params={"key": key}, data=text)
                files = [{"name": f"{key}.csv", "key": key}]
                request = {"table": "live", "window": iso(window), "files": files}
                call("POST", "/v1/ingest", box, json=request)
        time.sleep(max(0, window + LIVE_WINDOW_S - time.time()))
        return window, rows

    def test_rounds(self) -> None:
        first = int(time.time()) // LIVE_WINDOW_S * LIVE_WINDOW_S
        queries = [self.query("live") for _ in range(6)]
        names = [self.schedule(it, first) for it in queries]
        # A busy machine may have no time for rounds.
        for _ in range(10):
            (window, rows), reused = self.feed_a_window(), 0
            for name, sql in zip(names, queries):
                job, output = result(name, window, rows)
                self.assertEqual(output, reference(sql, "live", str(window)), sql)
                reused += bool(job["counts"].get("rounds"))
            if reused:
                return
        self.fail("no schedule had a round")

    def test_rounds_with_a_lookback_or_a_longer_window(self) -> None:
        every_s = 2 * LIVE_WINDOW_S
        first = int(time.time()) // every_s * every_s
        reaches = [{"lookback_s": LIVE_WINDOW_S}, {"every_s": every_s}] * 2
        queries = [self.query("live") for _ in reaches]
        names = [self.schedule(sql, first, **it) for sql, it in zip(queries, reaches)]
        had_rounds = set()
        for _ in range(10):
            # Two windows in a row, which are one of the longer ones.
            time.sleep(-(time.time() + LIVE_WINDOW_S / 2) % every_s)
            start = int(time.time()) // every_s * every_s + every_s
            rows = sum(self.feed_a_window(start + it)[1] for it in [0, LIVE_WINDOW_S])
            for file in ROOT.glob(f"{start + LIVE_WINDOW_S}/*"):
                file.rename(ROOT / str(start) / file.name)
            for name, sql, reach in zip(names, queries, reaches):
                job, output = result(name, start + reach.get("lookback_s", 0), rows)
                self.assertEqual(output, reference(sql, "live", str(start)), sql)
                had_rounds |= set(reach) if job["counts"].get("rounds") else set()
            if had_rounds == {"lookback_s", "every_s"}:
                return
        self.fail(f"only {had_rounds} had rounds")

    def test_borrowing(self) -> None:
        first = int(time.time()) // LIVE_WINDOW_S * LIVE_WINDOW_S
        sql = "SELECT k, median(j), max(i), max(ts) FROM live GROUP BY k"
        lender, borrowers = self.schedule(sql, first), 0
        for _ in range(10):
            window, rows = self.feed_a_window()
            result(lender, window, rows)
            queries = [self.query("live") for _ in range(16)]
            with ThreadPoolExecutor(2) as pool:
                jobs = list(pool.map(submit, queries, [window] * len(queries)))
            for sql, (job, output) in zip(queries, jobs):
                self.assertEqual(output, reference(sql, "live", str(window)), sql)
                borrowers += bool(job["bytes"].get("reused"))
            if borrowers >= 5:
                return
        self.fail(f"only {borrowers} queries borrowed")


if __name__ == "__main__":
    unittest.main()
