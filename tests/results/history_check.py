"""Backfills a schedule, queries its old results, and follows them into real servers.

Usage: history_check.py PATH_TO_XORCAST. It needs PostgreSQL's server, and SeaweedFS's `weed` on the PATH.
"""

import csv
import datetime as dt
import hashlib
import io
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import duckdb
import psycopg
import requests

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
START = dt.datetime(2026, 3, 1, tzinfo=dt.UTC)
WINDOWS = 80
SHORT = 20
SCHEMA = "CREATE TABLE r (feeder VARCHAR, meter INTEGER, ts TIMESTAMP, kw DECIMAL(9, 3), PRIMARY KEY (meter, ts))"
# The meters that `revise` adds are no readings, or every later window would lack them.
SQL = "SELECT feeder, count(*) AS n, count(*) FILTER (WHERE meter < 1000) AS readings, sum(kw) AS kw, avg(kw) / 7 AS x, window_end() AS ends FROM r GROUP BY 1"
KEYS = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
# As it was before any test added to it.
AUDIT: list[str] = []
Copy = Counter[tuple[int, str, int]]


def command(words: str) -> list[str]:
    return [PROGRAM, *words.split(), "--cluster", "c"]


def xorcast(words: str, env: dict[str, str] | None = None) -> str:
    return subprocess.check_output(command(words), cwd=ROOT, env=env, text=True)


def call(method: str, path: str, role: str = "admin", **more: Any) -> requests.Response:
    api = json.loads((ROOT / "c/cluster.json").read_text())["nodes"][1]["api"]
    token = (ROOT / f"c/{role}.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"}
    answer = requests.request(method, api + path, headers=headers, timeout=120, **more)
    assert answer.ok, answer.text
    return answer


def window(index: int) -> str:
    return f"{START + dt.timedelta(minutes=15 * index):%Y-%m-%dT%H:%MZ}"


def deliver(index: int, meters: range, table: str = "r") -> None:
    ts = window(index).replace("Z", ":00Z")
    lines = (f"F{it % 5},{it},{ts},{it * index / 8}\n" for it in meters)
    text, key = "feeder,meter,ts,kw\n" + "".join(lines), uuid.uuid4().hex
    call("PUT", "/v1/upload", params={"key": key}, data=text)
    place = {"table": table, "window": window(index)}
    receipt = f"{hashlib.sha256(text.encode()).hexdigest()}  {key}.csv\n"
    call("POST", "/v1/receipt", json={**place, "text": receipt})
    files = [{"name": f"{key}.csv", "key": key}]
    call("POST", "/v1/ingest", json={**place, "files": files})


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 240
    while True:
        try:
            if holds():
                return
        except (AssertionError, OSError, psycopg.OperationalError, duckdb.Error):
            if time.monotonic() > deadline:
                raise
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.02)


def small(sql: str, **more: object) -> str:
    request = {"sql": sql, "only_if_small": True, "to": window(WINDOWS), **more}
    return call("POST", "/v1/sql", json=request).text


def as_job(sql: str) -> str:
    request = {"sql": sql, "to": window(WINDOWS)}
    job = {"id": call("POST", "/v1/queries", json=request).json()["job"]["job_id"]}
    call("GET", "/v1/job", params={**job, "wait_ms": 60_000})
    return call("GET", "/v1/job/output", params=job).text


def result(index: int, name: str = "s") -> Any:
    asked = {"schedule": name, "window": window(index), "shares": "true"}
    return call("GET", "/v1/result", params=asked).json()


def history_of(name: str, first: int, key: str, column: str = "n") -> list[str]:
    """In two windows."""
    span = {"from": window(first), "to": window(first + 2)}
    asked = {"schedule": name, "key": key, "column": column, **span}
    answer = call("GET", "/v1/result/history", "read", params=asked)
    return [it.partition(",")[2] for it in answer.text.split()[1:]]


def revise(index: int) -> None:
    """Adds a meter that is new to the window."""
    earlier = result(index)
    meter = 1_000 + earlier["input"]["r"]["rows"]
    deliver(index, range(meter, meter + 1))
    until(lambda: result(index)["job_id"] != earlier["job_id"])


def truth() -> Copy:
    rows = small("SELECT epoch(window_start)::BIGINT, feeder, n FROM results.s")
    cells = list(csv.reader(io.StringIO(rows)))[1:]
    return Counter((int(at), feeder, int(n)) for at, feeder, n in cells)


def in_files(folder: Path) -> Copy:
    sql = f"SELECT epoch(window_start)::BIGINT, feeder, n FROM '{folder}/*.parquet'"
    return Counter(duckdb.execute(sql).fetchall())


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


def examined_shares(name: str) -> list[str]:
    """Those of the short window, once the leader has been through the backlog."""
    until(
        lambda: None not in [it["missing_share"] for it in result(SHORT, name)["keys"]]
    )
    return [f"{it['key']},{it['missing_share']}" for it in result(SHORT, name)["keys"]]


def setUpModule() -> None:
    ROOT.chmod(0o755)
    (ROOT / "r.sql").write_text(SCHEMA)
    (ROOT / "s.sql").write_text(SQL)
    unittest.addModuleCleanup(xorcast, "cluster down")
    xorcast("cluster up --segments 2 --nodes-per-segment 3 -s 1")
    xorcast("table create --schema r.sql")
    with ThreadPoolExecutor(8) as pool:
        sizes = [range(1 if it == SHORT else 0, 20) for it in range(WINDOWS)]
        list(pool.map(deliver, range(WINDOWS), sizes))
    xorcast(
        f"schedule set --name s --sql s.sql --from {window(0)} --key feeder --count readings"
    )
    until(truth)
    AUDIT.append(call("GET", "/v1/audit").text)


class Queries(unittest.TestCase):
    def test_a_backlog_runs_together_and_each_window_has_its_own_jobs_bytes(
        self,
    ) -> None:
        self.assertIn(f'jobs together, from \\"s@{window(0)}', AUDIT[0])
        for index in [0, SHORT]:
            job = f"s@{window(index)}"
            xorcast(
                f"submit --job-id own{index} --sql s.sql --window {window(index)} --output own.csv"
            )
            stored = call("GET", "/v1/job/output", params={"id": job}).text
            self.assertEqual(stored, (ROOT / "own.csv").read_text())
            xorcast(f"audit verify --job-id {job}")

    def test_a_small_query_gives_a_jobs_bytes_and_leaves_no_job(self) -> None:
        for sql in [
            "SELECT * FROM results.s",
            "SELECT * FROM results.s WHERE feeder IN ('F0', 'none') AND n > 0",
            "SELECT feeder, sum(x), max(missing_share) FROM results.s GROUP BY 1",
            "SELECT l.feeder, count(*) FROM latest.s l JOIN results.s USING (n) GROUP BY 1",
            f"SELECT * FROM r WHERE ts >= '{window(70)}' ORDER BY kw DESC LIMIT 9",
        ]:
            newest = call("GET", "/v1/jobs").json()[0]["job_id"]
            answer = small(sql)
            self.assertEqual(call("GET", "/v1/jobs").json()[0]["job_id"], newest)
            self.assertEqual(answer, as_job(sql), sql)
        newest = small("SELECT DISTINCT window_start FROM latest.s", to=None)
        self.assertEqual(newest.split()[1:], [window(WINDOWS - 1).replace("Z", ":00Z")])
        with self.assertRaisesRegex(AssertionError, "has no result for"):
            small("SELECT * FROM results.s", to=window(WINDOWS + 1))

    def test_the_column_of_missing_shares_agrees_with_the_api(self) -> None:
        own = f"FROM results.s WHERE window_start = '{window(SHORT)}'"
        shares = examined_shares("s")
        self.assertEqual(shares[:2], ["F0,0.25", "F1,0.0"])
        # When the backlog ran, nobody knew yet that no earlier count was higher.
        self.assertEqual(
            small(f"SELECT feeder, missing_share {own}").split()[1:],
            [it.removesuffix("0.0") for it in shares],
        )
        self.assertEqual(
            small(f"SELECT missing_share {own} AND feeder = 'F0'").split()[1], "0.25"
        )

    def test_parquet_results_have_the_same_shares_by_key(self) -> None:
        xorcast(
            f"schedule set --name p --sql s.sql --from {window(0)} --key feeder --count readings --format parquet"
        )
        self.addCleanup(xorcast, "schedule remove --name p")
        shares = f"SELECT feeder, missing_share FROM results.{{}} WHERE window_start IN ('{window(SHORT)}', '{window(SHORT + 1)}')"
        until(lambda: small("SELECT count(*) FROM results.p"))
        self.assertIn("F0,0.25", small(shares.format("p")))
        self.assertEqual(small(shares.format("p")), small(shares.format("s")))
        self.assertEqual(as_job(shares.format("p")), small(shares.format("s")))
        self.assertEqual(examined_shares("p"), examined_shares("s"))

    def test_a_limit_alone_needs_no_bounds(self) -> None:
        def rows(sql: str) -> list[str]:
            return call("POST", "/v1/sql", json={"sql": sql}).text.split()[1:]

        newest = window(WINDOWS - 1).replace("Z", ":00Z")
        self.assertEqual(rows("SELECT ts FROM r LIMIT 3"), [newest] * 3)
        self.assertEqual(len(set(rows("SELECT * FROM r LIMIT 90"))), 90)
        for sql in [
            "FROM r",
            "FROM r LIMIT 3 OFFSET 3",
            "FROM r ORDER BY kw LIMIT 3",
            "FROM r WHERE kw = 0 LIMIT 3",
        ]:
            with self.assertRaisesRegex(AssertionError, "does not say which windows"):
                rows(f"SELECT * {sql}")
        # The newest window has stored 8 rows, and counts 4.
        (ROOT / "twice.sql").write_text(SCHEMA.replace(" r ", " twice "))
        xorcast("table create --schema twice.sql")
        for index, meters in [(0, range(4)), (1, range(4)), (1, range(3, -1, -1))]:
            deliver(index, meters, "twice")
        self.assertEqual(len(set(rows("SELECT * FROM twice LIMIT 6"))), 6)
        # All of the table would take in the windows that its source still owes.
        self.assertEqual(len(set(rows("SELECT * FROM twice LIMIT 9"))), 8)

    def test_a_read_token_gets_the_history_of_any_key(self) -> None:
        # A backlog's results know of a fall, but not that there is none.
        self.assertEqual(history_of("s", SHORT, "F0"), ["3,False,0.25", "4,False,"])
        for key in ["", "' OR ''='", "\\' OR true --", "$1"]:
            self.assertEqual(history_of("s", SHORT, key), [])
        with self.assertRaisesRegex(AssertionError, "column"):
            history_of("s", SHORT, "F0", 'n") FROM r --')

    def test_readings_are_exported_by_window(self) -> None:
        xorcast(
            f"export --table r --from {window(-2)} --to {window(3)} --output exported"
        )
        with self.assertRaises(subprocess.CalledProcessError):
            xorcast("schedule follow --name s --to exported --once")
        found = duckdb.execute(
            f"SELECT count(*), count(DISTINCT filename) FROM '{ROOT}/exported/*.parquet'"
        )
        self.assertEqual(found.fetchall(), [(60, 3)])


class Server:
    def __init__(self, test: unittest.TestCase, words: list[str], **more: Any) -> None:
        self.words, self.more = words, more
        self.start()
        test.addCleanup(self.kill)

    def start(self) -> None:
        self.process = subprocess.Popen(
            self.words,
            start_new_session=True,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            **self.more,
        )

    def kill(self, number: int = 9) -> None:
        self.process.send_signal(number)
        self.process.wait()


def start_postgresql(test: unittest.TestCase) -> tuple[Server, str]:
    programs, data, port = (
        max(Path("/usr/lib/postgresql").glob("*/bin")),
        ROOT / uuid.uuid4().hex,
        free_port(),
    )
    user = "postgres" if os.geteuid() == 0 else None
    data.mkdir(mode=0o700)
    shutil.chown(data, user or os.geteuid())
    initdb = [
        str(programs / "initdb"),
        "-D",
        str(data),
        "-U",
        "me",
        "--no-sync",
        "-A",
        "trust",
    ]
    subprocess.check_output(initdb, user=user, cwd=data)
    words = [
        str(programs / "postgres"),
        "-D",
        str(data),
        "-h",
        "127.0.0.1",
        "-p",
        str(port),
        "-c",
        "timezone=America/New_York",
        "-k",
        "",
    ]
    server, url = (
        Server(test, words, user=user, cwd=data),
        f"postgresql://me@127.0.0.1:{port}/postgres",
    )
    test.addCleanup(server.kill, 3)

    def answers() -> object:
        with psycopg.connect(url) as db:
            return db.execute("SELECT 1").fetchone()

    until(answers)
    return server, url


class Following(unittest.TestCase):
    def check(
        self,
        sink: str,
        copy: Callable[[], Copy],
        crash: Callable[[], None],
        env: dict[str, str] | None = None,
    ) -> None:
        """The follower is killed once it has begun to write, and then the sink is."""
        words = f"schedule follow --name s {sink}"
        follower = Server(self, command(words), cwd=ROOT, env=env)
        until(copy)
        follower.kill()
        revise(3)
        follower.start()
        until(lambda: copy() == truth())
        revise(3)
        crash()
        revise(WINDOWS - 1)
        until(lambda: copy() == truth())
        follower.kill()
        revise(3)
        xorcast(f"{words} --once", env)
        self.assertEqual(copy(), truth())

    def test_a_folder(self) -> None:
        self.check("--to copy", lambda: in_files(ROOT / "copy"), lambda: None)

    def test_postgresql(self) -> None:
        server, url = start_postgresql(self)

        def ask(sql: str) -> Copy:
            with psycopg.connect(url) as connection:
                try:
                    return Counter(connection.execute(sql).fetchall())
                except psycopg.errors.UndefinedTable:
                    return Counter()

        def crash() -> None:
            server.kill(3)  # It stops at once, and recovers as after a power cut.
            server.start()

        self.check(
            f"--to {url}",
            lambda: ask(
                "SELECT extract(epoch FROM window_start)::bigint, feeder, n FROM s"
            ),
            crash,
        )

    def test_s3(self) -> None:
        ports = {it: free_port() for it in ["master", "volume", "filer", "s3"]}
        words = [
            "weed",
            "server",
            "-s3",
            "-ip=127.0.0.1",
            f"-dir={ROOT}",
            "-s3.port.iceberg=0",
            "-master.telemetry=false",
        ]
        for name, port in ports.items():
            words += [f"-{name}.port={port}", f"-{name}.port.grpc={free_port()}"]
        words += [f"-{it}.localSocket={ROOT}/{it}.sock" for it in ["filer", "s3"]]
        server = Server(
            self,
            [*words, "-master.volumeSizeLimitMB=16", "-volume.max=50"],
            env={**os.environ, **KEYS},
            cwd=ROOT,
        )
        filer, s3 = (f"http://127.0.0.1:{ports[it]}" for it in ["filer", "s3"])
        until(
            lambda: (
                requests.post(
                    f"{filer}/buckets/copies/first", files={"file": b"x"}, timeout=9
                ).ok
            )
        )
        until(lambda: requests.get(s3, timeout=9).status_code)

        def copy() -> Copy:
            folder = Path(tempfile.mkdtemp(dir=ROOT))
            listing = requests.get(
                f"{filer}/buckets/copies/a/s/?limit=999",
                headers={"Accept": "application/json"},
                timeout=9,
            )
            for entry in listing.json().get("Entries") or []:
                file = requests.get(filer + entry["FullPath"], timeout=9)
                (folder / Path(entry["FullPath"]).name).write_bytes(file.content)
            return in_files(folder)

        def crash() -> None:
            server.kill()
            server.start()

        env = {**os.environ, **KEYS, "AWS_ENDPOINT": s3, "AWS_ALLOW_HTTP": "true"}
        self.check("--to s3://copies/a/s", copy, crash, env)

    def test_a_webhook(self) -> None:
        windows: dict[str, Any] = {}
        refusals: list[int] = []

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                status = refusals.pop() if refusals else 204
                if status == 204:
                    windows[body["window"]] = body["rows"]
                self.send_response(status)
                self.end_headers()

            def log_message(self, format: str, *args: object) -> None:
                pass

        def copy() -> Copy:
            rows = [row for rows in list(windows.values()) for row in rows]
            starts = (
                int(dt.datetime.fromisoformat(it["window_start"]).timestamp())
                for it in rows
            )
            return Counter(
                (at, it["feeder"], it["n"]) for at, it in zip(starts, rows, strict=True)
            )

        server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.check(
            f"--webhook http://127.0.0.1:{server.server_port}/",
            copy,
            lambda: refusals.extend([500, 302]),
        )


class OwnSchedule(unittest.TestCase):
    """Each test has a table and a schedule of one name."""

    def setUp(self) -> None:
        self.name = f"t{uuid.uuid4().hex[:8]}"
        schema = f"CREATE TABLE {self.name} (ts TIMESTAMP, kw INTEGER)"
        call("POST", "/v1/tables", json={"statement": schema})

    def load(self, file: str, kw: int, *indexes: int) -> None:
        rows = (f"{window(it).replace('Z', ':30Z')},{kw}\n" for it in indexes)
        (ROOT / file).write_text("ts,kw\n" + "".join(rows))
        xorcast(f"load --table {self.name} {file}")

    def schedule(self, columns: str, **more: object) -> None:
        sql = f"SELECT {columns} FROM {self.name}"
        request = {"name": self.name, "sql": sql, "from": window(0), **more}
        call("POST", "/v1/schedules", json=request)

    def await_changes(self, count: int, kind: str = "committed") -> None:
        def kinds() -> list[str]:
            feed = call("GET", "/v1/changes", params={"schedule": self.name})
            return [it["kind"] for it in feed.json()["changes"]]

        until(lambda: kinds().count(kind) >= count)

    def expire(self, columns: str) -> None:
        self.schedule(columns, keep_s=3600)
        job = {"id": f"{self.name}@{window(0)}"}
        until(lambda: call("GET", "/v1/job", params=job).json()["output_expired"])

    def words(self, sink: str) -> str:
        return f"schedule follow --name {self.name} {sink}"

    def follow(self, sink: str) -> None:
        words = command(self.words(f"{sink} --once"))
        subprocess.run(words, cwd=ROOT, check=True, timeout=240)

    def refusal(self, sink: str) -> str:
        words = command(self.words(f"{sink} --once"))
        with subprocess.Popen(words, cwd=ROOT, stderr=subprocess.PIPE, text=True) as it:
            assert it.stderr
            line = it.stderr.readline()
            it.kill()
        return str(line)

    def in_folder(self, columns: str) -> list[Any]:
        files = f"read_parquet('{ROOT}/{self.name}/*.parquet', union_by_name = true)"
        sql = f"SELECT {columns} FROM {files} ORDER BY window_start"
        return duckdb.execute(sql).fetchall()


class Ranges(OwnSchedule):
    def test_a_table_without_a_start_hides_no_expired_results(self) -> None:
        self.load("a.csv", 1, 0)
        self.schedule("sum(kw) AS kw")
        self.await_changes(1)
        self.expire("sum(kw) AS kw")
        sql = f"SELECT sum(kw), (SELECT max(n) FROM results.s) FROM results.{self.name} WHERE window_start >= '{window(0)}'"
        before = f"window_start < '{window(1)}'"
        sql = sql.replace("results.s)", f"results.s WHERE {before})") + f" AND {before}"
        with self.assertRaisesRegex(AssertionError, "expired"):
            call("POST", "/v1/sql", json={"sql": sql})
        answer = call("POST", "/v1/sql", json={"sql": sql, "provisional": True})
        self.assertEqual(answer.headers["xorcast-provisional"], "true")

    def test_a_table_with_other_windows_is_not_read_in_part(self) -> None:
        schema = "CREATE TABLE hours (ts TIMESTAMP) WITH (window_seconds = 3600)"
        call("POST", "/v1/tables", json={"statement": schema})
        self.schedule("sum(kw) AS kw", every_s=3600)
        queries = [
            "SELECT count(*) FROM r JOIN hours USING (ts)",
            f"SELECT count(*) FROM r JOIN results.{self.name} USING (kw)",
            f"SELECT count(*) FROM results.s JOIN results.{self.name} USING (kw)",
        ]
        spans: list[dict[str, Any]] = [
            {"windows": [window(1)]},
            {"from": window(1), "to": window(2)},
            {"from": window(0), "to": window(2)},
        ]
        for sql, span in itertools.product(queries, spans):
            for path, more in [("/v1/sql", {}), ("/v1/jobs", {"job_id": "part"})]:
                with self.assertRaisesRegex(AssertionError, "would not be read"):
                    call(
                        "POST",
                        path,
                        json={"sql": sql, "provisional": True, **span, **more},
                    )

    def test_a_repeated_query_is_its_first_job_whatever_came_since(self) -> None:
        sql, jobs = f"SELECT sum(kw) FROM {self.name}", set()
        request = {"sql": sql, "from": window(0), "to": window(4), "key": "k" * 16}
        for index in range(2):
            self.load("a.csv", 1, index)
            jobs.add(call("POST", "/v1/queries", json=request).json()["job"]["job_id"])
        self.assertEqual(len(jobs), 1)

    def test_no_schedule_takes_anothers_name_in_sql(self) -> None:
        with self.assertRaisesRegex(AssertionError, "letter case"):
            self.schedule("1 AS one", name="S")
        with self.assertRaisesRegex(AssertionError, "letter case"):
            call(
                "POST", "/v1/tables", json={"statement": SCHEMA.replace(" r ", ' "R" ')}
            )

    def test_a_table_does_not_owe_the_windows_of_another(self) -> None:
        self.load("a.csv", 7, WINDOWS + 9)
        sql = f"SELECT count(*), (SELECT sum(kw) FROM {self.name} WHERE ts >= '{window(WINDOWS)}') FROM r WHERE ts = '{window(0)}'"
        self.assertIn("\n20,7\n", call("POST", "/v1/sql", json={"sql": sql}).text)

    def test_two_times_of_one_schedule_do_not_owe_what_lies_between(self) -> None:
        self.load("a.csv", 2, 0, 2)
        # The job of this window fails.
        self.load("b.csv", 0, 1)
        self.schedule("sum(6 // kw) AS kw")
        self.await_changes(2)

        def both(*indexes: int) -> str:
            one = f"(SELECT sum(kw) FROM results.{self.name} WHERE window_start = '%s')"
            sql = "SELECT " + ", ".join(one % window(it) for it in indexes)
            return call("POST", "/v1/sql", json={"sql": sql}).text

        self.assertIn("\n3,3\n", both(0, 2))
        for indexes in [(0, 1), (1, 2)]:
            self.assertRaisesRegex(AssertionError, "has no result", both, *indexes)

    def test_no_added_column_changes_a_schedules_join(self) -> None:
        schema = "CREATE TABLE keyed (ts TIMESTAMP, PRIMARY KEY (ts))"
        call("POST", "/v1/tables", json={"statement": schema})
        sql = "SELECT count(*) FROM keyed NATURAL JOIN r WHERE kw > 0"
        self.schedule("", sql=sql)
        self.addCleanup(xorcast, f"schedule remove --name {self.name}")
        words = [
            *command("table alter"),
            "--sql",
            "ALTER TABLE keyed ADD COLUMN other INT",
        ]
        subprocess.check_output(words, cwd=ROOT)
        words[-1] = "ALTER TABLE keyed ADD COLUMN kw DECIMAL(9, 3)"
        refused = subprocess.run(words, cwd=ROOT, capture_output=True, check=False)
        self.assertIn(b"would give other results", refused.stderr)

    def test_the_latest_result_does_not_stand_in_for_a_named_window(self) -> None:
        with self.assertRaisesRegex(AssertionError, "does not ask for"):
            small("SELECT * FROM latest.s", to=window(1))

    def test_a_backfill_takes_the_window_in_which_it_starts(self) -> None:
        self.load("a.csv", 1, 0, 1)
        self.schedule("sum(kw) AS kw")
        span = {"from": window(0).replace(":00Z", ":07Z"), "to": window(2)}
        done = call("POST", "/v1/schedule/backfill", json={"name": self.name, **span})
        self.assertEqual(done.json()["windows"], [window(0), window(1)])

    def test_an_outdated_result_is_provisional_in_queries_and_copies(self) -> None:
        self.load("a.csv", 1, 0)
        self.schedule("sum(6 // kw) AS kw")
        self.await_changes(1)
        self.follow(f"--to {self.name}")
        # The window's next job fails on this row.
        self.load("b.csv", 0, 0)
        self.await_changes(1, "outdated")
        sql = f"SELECT kw, provisional FROM results.{self.name}"
        self.assertEqual(small(sql, provisional=True), "kw,provisional\n6,True\n")
        self.follow(f"--to {self.name}")
        self.assertEqual(self.in_folder("kw, provisional"), [(6, True)])

    def test_a_natural_join_does_not_compare_missing_shares(self) -> None:
        self.load("a.csv", 1, 0)
        self.schedule("sum(6 // kw) AS kw")
        self.await_changes(1)
        self.load("b.csv", 0, 0)
        self.await_changes(1, "outdated")
        sql = f"SELECT kw, a.missing_share FROM results.{self.name} a NATURAL JOIN results.{self.name} b"
        self.assertEqual(small(sql, provisional=True), "kw,missing_share\n6,\n")


class Shares(OwnSchedule):
    def register(self, feeders: str) -> None:
        """Meter 1 is on the first of them, and so on."""
        rows = (f"{meter},{it}\n" for meter, it in enumerate(feeders, 1))
        (ROOT / "m.csv").write_text("kw,feeder\n" + "".join(rows))
        xorcast(f"ingest --node n000 --table m{self.name} m.csv")

    def shares_with(self, index: int, meters: range) -> dict[str, float | None]:
        ts = window(index).replace("Z", ":30Z")
        (ROOT / "a.csv").write_text(
            "ts,kw\n" + "".join(f"{ts},{it}\n" for it in meters)
        )
        xorcast(f"load --table {self.name} a.csv")
        self.await_changes(index + 1)
        keys = result(index, self.name)["keys"]
        shares = {it["key"]: it["missing_share"] for it in keys}
        sql = f"SELECT feeder, missing_share FROM results.{self.name} WHERE window_start = '{window(index)}' AND feeder = 'B'"
        cell = small(sql, to=None).split()[1].removeprefix("B,")
        self.assertEqual(float(cell) if cell else None, shares["B"])
        return shares

    def setUp(self) -> None:
        super().setUp()
        schema = f"CREATE TABLE m{self.name} (kw INTEGER, feeder VARCHAR) WITH (lookup = true)"
        call("POST", "/v1/tables", json={"statement": schema})
        self.register("ABBC")
        sql = f"SELECT feeder, count(*) AS n FROM {self.name} JOIN m{self.name} USING (kw) GROUP BY 1"
        self.schedule("", sql=sql, key_column="feeder", count_column="n")
        self.shares_with(0, range(1, 5))

    def test_a_keys_history_has_its_fall_and_its_return(self) -> None:
        self.shares_with(1, range(3, 5))
        self.shares_with(2, range(1, 5))
        self.assertEqual(history_of(self.name, 1, "B"), ["1,False,0.5", "2,False,0.0"])

    def test_a_new_meter_in_a_lookup_table_hides_no_loss(self) -> None:
        self.register("ABBCD")
        self.assertEqual(self.shares_with(1, range(1, 3)), dict.fromkeys("ABC"))
        self.assertEqual(result(1, self.name)["missing_share"], 0.5)

    def test_a_moved_meter_is_not_missing_when_another_is(self) -> None:
        self.register("AABC")
        self.assertIsNone(self.shares_with(1, range(1, 4))["B"])

    def test_a_feeder_that_only_gave_a_meter_away_has_no_share(self) -> None:
        self.register("AABC")
        self.assertEqual(self.shares_with(1, range(1, 5)), {"A": 0, "B": None, "C": 0})


class Loads(OwnSchedule):
    def stage(self, role: str, key: str, kw: int, windows: int = 1) -> None:
        rows = (f"{window(it).replace('Z', ':00Z')},{kw}\n" for it in range(windows))
        call(
            "PUT",
            "/v1/upload",
            role,
            params={"key": key},
            data="ts,kw\n" + "".join(rows),
        )
        files = [{"name": f"{kw}.csv", "key": key}]
        call("POST", "/v1/load/stage", role, json={"table": self.name, "files": files})

    def commit(self, role: str, *keys: str) -> str:
        files = [{"node": "n001", "key": key} for key in keys]
        call("POST", "/v1/load", role, json={"table": self.name, "files": files})
        return small(f"SELECT sum(kw) FROM {self.name}").split()[1]

    def test_each_token_has_keys_of_its_own(self) -> None:
        self.stage("admin", "part", 1)
        self.stage("write", "part", 10)
        self.assertEqual(
            [self.commit(it, "part") for it in ["admin", "write"]], ["1", "11"]
        )
        call("PUT", "/v1/upload", params={"key": "own"}, data="ts,kw\n")
        request = {"table": self.name, "files": [{"name": "a.csv", "key": "own"}]}
        with self.assertRaisesRegex(AssertionError, "no upload"):
            call("POST", "/v1/load/stage", "write", json=request)

    def test_files_that_were_given_up_make_room(self) -> None:
        for kw in [2, 3]:
            self.stage("admin", f"large-{kw}", kw, windows=40_000)
        self.stage("admin", "small", 1)
        self.assertEqual(self.commit("admin", "small"), "1")

    def test_a_key_that_is_named_again_counts_once(self) -> None:
        self.stage("admin", "part", 1, windows=50)
        self.assertEqual(self.commit("admin", *["part"] * 1000), "50")


class QueriesOfLoads(OwnSchedule):
    def test_an_answer_is_provisional_for_a_gap_and_refused_for_a_debt(self) -> None:
        def mark(index: int, provisional: bool) -> str:
            sql = f"SELECT count(*) FROM {self.name}"
            asked = {"sql": sql, "windows": [window(index)], "provisional": provisional}
            try:
                answer = call("POST", "/v1/sql", json=asked)
            except AssertionError as refusal:
                self.assertIn("--replaces", str(refusal))
                return "refused"
            return answer.headers["xorcast-provisional"]

        def marks(provisional: bool = False) -> list[str]:
            return [mark(it, provisional) for it in range(4)]

        self.load("a.csv", 1, 0)
        self.load("c.csv", 3, 2)
        self.assertEqual(marks(), ["false", "true", "false", "false"])
        self.load("b.csv", 2, 1)
        self.assertEqual(marks(), ["false"] * 4)
        xorcast(
            f"table withdraw --table {self.name} --source @load --window {window(2)} --file c.csv"
        )
        self.assertEqual(marks(), ["false", "false", "refused", "false"])
        self.load("e.csv", 5, 4)
        xorcast(
            f"table withdraw --table {self.name} --source @load --window {window(4)} --file e.csv"
        )
        self.assertEqual(marks(provisional=True), ["false", "false", "true", "true"])


class Copies(OwnSchedule):
    def test_a_revision_keeps_the_columns_of_its_own_sql(self) -> None:
        self.load("a.csv", 1, 0)
        self.schedule("sum(kw) AS kw, avg(kw) / 8 AS mean")
        self.await_changes(1)
        self.schedule("sum(kw) AS total, avg(kw)::DECIMAL(9, 1) AS mean")
        self.load("b.csv", 2, 0, 1)
        self.await_changes(3)
        self.follow(f"--to {self.name}")
        self.assertEqual(
            self.in_folder("kw, total, mean"), [(3, None, 0.1875), (None, 2, 2)]
        )

    def test_a_result_outlives_its_table(self) -> None:
        self.load("a.csv", 1, 0)
        self.schedule("sum(kw) AS kw, sum(kw) / 2 AS half")
        self.await_changes(1)
        other = {"sql": "SELECT count(*) AS kw, 1 AS half FROM r", "from": window(99)}
        self.schedule("", **other)
        xorcast(f"table drop --table {self.name}")
        self.follow(f"--to {self.name}")
        self.assertEqual(self.in_folder("kw, half"), [(1, 0.5)])

    def test_a_result_keeps_its_types_when_its_table_is_made_again(self) -> None:
        self.load("a.csv", 1, 0)
        self.schedule("max(kw) AS kw")
        self.await_changes(1)
        xorcast(f"schedule remove --name {self.name}")
        for kind in ["DOUBLE", "VARCHAR"]:
            xorcast(f"table drop --table {self.name}")
            schema = f"CREATE TABLE {self.name} (ts TIMESTAMP, kw {kind})"
            call("POST", "/v1/tables", json={"statement": schema})
        self.schedule("max(kw) AS kw")
        self.follow(f"--to {self.name}")
        self.assertEqual(self.in_folder("kw, typeof(kw)"), [(1, "INTEGER")])

    def test_an_expired_result_that_becomes_void_is_marked(self) -> None:
        self.load("a.csv", 1, 0)
        self.load("wrong.csv", 999, 0)
        self.schedule("sum(kw) AS kw")
        self.await_changes(1)
        self.follow(f"--to {self.name}")
        self.expire("sum(kw) AS kw")
        xorcast(
            f"table withdraw --table {self.name} --source @load --window {window(0)} --file wrong.csv"
        )
        self.await_changes(1, "void")
        self.follow(f"--to {self.name}")
        self.assertEqual(self.in_folder("kw, provisional"), [(1000, True)])

    def test_a_lost_cursor_starts_again_and_an_unknown_one_stops(self) -> None:
        self.load("a.csv", 1, 0)
        self.schedule("sum(kw) AS kw")
        cursor, sink = ROOT / self.name / "_cursor", f"--to {self.name}"
        follower = Server(self, command(self.words(sink)), cwd=ROOT)
        until(lambda: " 1-" in cursor.read_text())
        for file in list(cursor.parent.iterdir()):
            file.unlink()
        self.load("b.csv", 2, 1)
        until(lambda: (2,) in self.in_folder("kw"))
        self.assertEqual(self.in_folder("kw"), [(1,), (2,)])
        follower.kill()
        cursor.write_text(f"{self.name} 9-0000000000000001")
        self.assertIn("delete its cursor", self.refusal(sink))

    def test_postgresql_keeps_every_window_and_every_value(self) -> None:
        _, url = start_postgresql(self)
        db = self.enterContext(psycopg.connect(url, autocommit=True))
        db.execute(f"CREATE TABLE {self.name} (kw integer, window_start timestamp)")
        self.load("a.csv", 7, 0)
        self.schedule("sum(kw) AS kw")
        # New York is 20 windows behind.
        self.await_changes(1)
        self.follow(f"--to {url}")
        self.load("later.csv", 7, *range(1, 21))
        self.await_changes(21)
        self.follow(f"--to {url}")
        rows = f"SELECT kw FROM {self.name}"
        self.assertEqual(db.execute(rows).fetchall(), [(7,)] * 21)
        db.execute(f"DROP TABLE {self.name}")
        self.follow(f"--to {url}")
        self.schedule("'00' || sum(kw) AS kw")
        self.load("b.csv", 7, 21)
        self.await_changes(22)
        self.assertIn("it would change 007", self.refusal(f"--to {url}"))
        db.execute(f"ALTER TABLE {self.name} ALTER kw TYPE text")
        self.follow(f"--to {url}")
        self.assertCountEqual(db.execute(rows).fetchall(), [("7",)] * 21 + [("007",)])
        self.assertIn("would cut", self.refusal(f"--to {url} --table {'x' * 64}"))

    def test_a_column_of_times_does_not_drop_a_texts_offset(self) -> None:
        _, url = start_postgresql(self)
        db = self.enterContext(psycopg.connect(url, autocommit=True))
        db.execute(f"CREATE TABLE {self.name} (peak timestamp)")
        self.load("a.csv", 7, 0)
        self.schedule("max(ts) || '+02' AS peak")
        self.await_changes(1)
        self.assertIn("it would change", self.refusal(f"--to {url}"))

    def test_a_follower_that_hangs_does_not_lock_out_the_next(self) -> None:
        _, url = start_postgresql(self)
        db = self.enterContext(psycopg.connect(url, autocommit=True))
        self.load("a.csv", 1, 0)
        self.schedule("sum(kw) AS kw")
        self.await_changes(1)
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(self.follow, [f"--to {url} --table t{n}" for n in range(6)]))
        first = Server(self, command(self.words(f"--to {url}")), cwd=ROOT)
        until(lambda: db.execute("SELECT * FROM xorcast_cursors").rowcount == 7)
        first.process.send_signal(signal.SIGSTOP)
        self.load("b.csv", 2, 1)
        self.await_changes(2)
        until(lambda: not self.refusal(f"--to {url}"))
        self.assertEqual(db.execute(f"SELECT * FROM {self.name}").rowcount, 2)

    def test_a_webhook_hears_nothing_of_a_result_that_was_only_outdated(self) -> None:
        kinds: list[str] = []

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                kinds.append(json.loads(body)["kind"])
                self.send_response(204)
                self.end_headers()

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Receiver))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        sink = f"--webhook http://127.0.0.1:{server.server_port}/"
        withdraw = f"table withdraw --table {self.name} --source @late --window {window(0)} --file"
        self.load("a.csv", 1, 0)
        self.schedule("sum(kw) AS kw")
        self.await_changes(1)
        self.follow(sink)
        xorcast(f"schedule remove --name {self.name}")
        (ROOT / "late.csv").write_text(f"ts,kw\n{window(0)},2\n")
        xorcast(
            f"ingest --table {self.name} --node n000 --source @late --window {window(0)} late.csv"
        )
        self.await_changes(1, "outdated")
        xorcast(f"{withdraw} late.csv")
        self.await_changes(1, "current")
        self.schedule("sum(kw) AS kw")
        self.follow(sink)
        self.assertEqual(kinds, ["committed"])

    def test_an_upload_to_a_bucket_gets_more_time_the_larger_it_is(self) -> None:
        sizes: list[int] = []

        class Bucket(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_error(404)

            do_HEAD = do_GET

            def do_PUT(self) -> None:
                sizes.append(len(self.rfile.read(int(self.headers["Content-Length"]))))
                time.sleep(32 if sizes[-1] > 20_000 else 0)
                self.send_response(200)
                self.send_header("ETag", "1")
                self.end_headers()

        rows = (f"{window(0)},{it**3 % 1_000_000_007}\n" for it in range(20_000))
        (ROOT / "wide.csv").write_text("ts,kw\n" + "".join(rows))
        xorcast(f"load --table {self.name} wide.csv")
        self.schedule("kw")
        self.await_changes(1)
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Bucket))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        place = f"http://127.0.0.1:{server.server_port}"
        env = os.environ | KEYS | {"AWS_ENDPOINT": place, "AWS_ALLOW_HTTP": "true"}
        follow = command(f"schedule follow --name {self.name} --to s3://slow/a")
        Server(self, follow, cwd=ROOT, env=env)
        until(lambda: len(sizes) > 1)
        # The second is the cursor, and no second try.
        self.assertEqual([it > 20_000 for it in sizes[:2]], [True, False])

    def test_a_webhook_gets_each_result_once_past_a_rate_limit(self) -> None:
        posts: list[tuple[str, Any]] = []
        schedule = self.schedule

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                posts.append((self.headers["Idempotency-Key"], body))
                if len(posts) == 2:
                    schedule("1 AS other")
                self.send_response(429 if len(posts) == 2 else 204)
                self.end_headers()

        self.load("a.csv", 1, 0, 1, 2)
        self.schedule("sum(kw) / 0e0 AS loading, '24:00'::TIME AS ends")
        self.await_changes(3)
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Receiver))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        self.follow(f"--webhook http://127.0.0.1:{server.server_port}/")
        self.assertEqual(posts.pop(1), posts[1])
        self.assertEqual(len({key for key, _ in posts}), 3)
        loadings = [body["rows"][0]["loading"] for _, body in posts]
        self.assertEqual(posts[0][1]["rows"][0]["ends"], "24:00:00")
        self.assertEqual(loadings, ["Infinity"] * 3)
        self.assertFalse(any(body["is_revision"] for _, body in posts))


if __name__ == "__main__":
    unittest.main()
