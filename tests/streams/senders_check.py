"""Writes to a local cluster with the tools that senders use. Usage: senders_check.py PATH_TO_XORCAST"""

import datetime as dt
import getpass
import gzip
import io
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas as pd
import psycopg
import requests
from influxdb_client.client.influxdb_client import InfluxDBClient
from influxdb_client.client.write.point import Point
from influxdb_client.client.write_api import SYNCHRONOUS
from influxdb_client.rest import ApiException

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
MOSQUITTO = Path(__file__).resolve().parents[2] / "examples/mosquitto"
COLUMNS = "meter VARCHAR, ts TIMESTAMP, kw DECIMAL(9, 3), PRIMARY KEY (meter, ts)"
WINDOW_S = 60
# Windows that have closed, so that nothing waits for the clock.
START = int(time.time()) // WINDOW_S * WINDOW_S - 5 * WINDOW_S
HTTP = requests.Session()
HTTP.trust_env = False


def run(words: str, *more: str) -> subprocess.CompletedProcess[str]:
    command = [PROGRAM, *words.split(), *more, "--cluster", "c"]
    return subprocess.run(
        command, cwd=ROOT, capture_output=True, text=True, check=False
    )


def xorcast(words: str, *more: str) -> str:
    done = run(words, *more)
    assert done.returncode == 0, done.stderr
    return done.stdout


def setUpModule() -> None:
    unittest.addModuleCleanup(xorcast, "cluster down")
    xorcast("cluster up --segments 3 --nodes-per-segment 3 -s 1")


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)


def node(index: int) -> Any:
    return json.loads((ROOT / "c/cluster.json").read_text())["nodes"][index]


def token(role: str = "write") -> str:
    return (ROOT / f"c/{role}.token").read_text().strip()


def iso(unix_s: int) -> str:
    return dt.datetime.fromtimestamp(unix_s, dt.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def create(table: str, options: str = "lateness_seconds = 0") -> None:
    (ROOT / f"{table}.sql").write_text(
        f"CREATE TABLE {table} ({COLUMNS}) WITH (window_seconds = {WINDOW_S}, {options})"
    )
    xorcast(f"table create --schema {table}.sql")


def totals(table: str, flags: str = "") -> str | None:
    """Of the first window. None if they are not final, and must be."""
    bounds = f"ts >= '{iso(START)}' AND ts < '{iso(START + WINDOW_S)}'"
    done = run(f"sql {flags}", f"SELECT count(*), sum(kw) FROM {table} WHERE {bounds}")
    return done.stdout.split()[-1] if done.returncode == 0 else None


def post(
    path: str, body: bytes | str, box: int = 0, role: str = "write", **headers: str
) -> requests.Response:
    named = {name.replace("_", "-"): value for name, value in headers.items()}
    named["Authorization"] = f"Bearer {token(role)}"
    return HTTP.post(node(box)["api"] + path, data=body, headers=named, timeout=60)


def csv(seconds: range) -> str:
    return "meter,ts,kw\n" + "".join(
        f"{meter},{iso(START + it)},1\n" for it in seconds for meter in "ab"
    )


class FirstSteps(unittest.TestCase):
    def test_a_stream_reaches_a_scheduled_result(self) -> None:
        create("first")
        (ROOT / "first_load.sql").write_text(
            "SELECT meter, sum(kw) AS kw FROM first GROUP BY 1 ORDER BY 1"
        )
        xorcast(f"schedule set --name first --sql first_load.sql --from {iso(START)}")
        self.assertEqual(
            post("/v1/write?table=first&ack=box", csv(range(61))).status_code, 202
        )
        eventually(
            lambda: (
                run("schedule result --name first --output first.csv").returncode == 0
            )
        )
        self.assertEqual(
            (ROOT / "first.csv").read_text(), "meter,kw\na,60.000\nb,60.000\n"
        )


class Influx(unittest.TestCase):
    def test_points_and_frames_count_once_and_close_their_window(self) -> None:
        create("points")
        points = [
            Point("points")  # type: ignore[no-untyped-call]
            .tag("meter", meter)
            .tag("host", "x")
            .field("kw", 1.5)
            .time((START + it) * 10**9 + 7)
            for it in range(WINDOW_S)
            for meter in ("a b", "c,d")
        ]
        for box, some in [(0, points[:80]), (1, points[50:])]:
            with InfluxDBClient(
                node(box)["api"], token(), org="-", enable_gzip=box == 1
            ) as client:
                self.assertTrue(client.ping())
                client.write_api(SYNCHRONOUS).write("north", record=some)
        self.assertEqual(
            (totals("points"), totals("points", "--provisional")), (None, "120,180.000")
        )
        self.assertIn(
            "has not written past the close", xorcast("table feeds --table points")
        )

        times = pd.to_datetime([START + WINDOW_S] * 2, unit="s", utc=True)
        frame = pd.DataFrame({"meter": ["a b", "c,d"], "kw": [1, 2]}, index=times)
        with (
            InfluxDBClient(node(2)["api"], token(), org="-") as client,
            client.write_api() as batches,
        ):
            batches.write(
                "north",
                record=frame,
                data_frame_measurement_name="points",
                data_frame_tag_columns=["meter"],
            )
        eventually(lambda: totals("points") == "120,180.000")

    def test_a_bad_line_is_named_and_the_rest_are_kept(self) -> None:
        create("partial")
        good = f"partial,meter=a kw=1 {START}"
        with InfluxDBClient(node(0)["api"], token(), org="-") as client:
            for lines, status, words in [
                (
                    [good, f'partial,meter=b kw="nan" {START}', "cpu idle=1 1"],
                    422,
                    "line 2",
                ),
                (["partial,meter=b kw="], 400, "line 1"),
                (["cpu idle=1 1"], 404, "no such table"),
            ]:
                with self.assertRaises(ApiException) as refusal:
                    client.write_api(SYNCHRONOUS).write(
                        "north", record=lines, write_precision="s"
                    )
                self.assertEqual(refusal.exception.status, status)
                self.assertIn(words, refusal.exception.message)
        self.assertEqual(totals("partial", "--provisional"), "1,1.000")


class Http(unittest.TestCase):
    def test_every_format_gives_the_same_rows(self) -> None:
        create("formats")
        frame, parquet = (
            pd.read_csv(io.StringIO(csv(range(40, 61))), parse_dates=["ts"]),
            io.BytesIO(),
        )
        frame.to_parquet(parquet)
        lines = pd.read_csv(io.StringIO(csv(range(20, 45)))).to_json(
            orient="records", lines=True
        )
        for answer in [
            post(
                "/v1/write?table=formats",
                gzip.compress(csv(range(25)).encode()),
                Content_Encoding="gzip",
            ),
            post("/v1/write?table=formats", lines, Content_Type="application/x-ndjson"),
            post("/v1/write?table=formats", parquet.getvalue()),
        ]:
            self.assertEqual(answer.status_code, 204, answer.text)
        self.assertEqual(totals("formats"), "120,120.000")

    def test_what_cannot_be_taken_stores_nothing_and_says_why(self) -> None:
        create("strict")
        (ROOT / "loose.sql").write_text(
            "CREATE TABLE loose (meter VARCHAR, ts TIMESTAMP, kw INT)"
        )
        xorcast("table create --schema loose.sql")
        rows, path = csv(range(5)), "/v1/write?table=strict"
        for answer, status, words in [
            (post(path, rows + f"c,{iso(START)},nan\n"), 400, "line 12"),
            (post(path, rows + "c,1970-01-01,1\n"), 400, "over a year ago"),
            (
                post(path, gzip.compress(rows.encode() + b"\n" * (16 << 20))),
                413,
                "16 MiB",
            ),
            (post(path, gzip.compress(rows.encode())[:-9]), 400, "decompressed"),
            (post(path, rows, role="analyst"), 403, "write token"),
            (post("/v1/write?table=loose", rows), 400, "PRIMARY KEY"),
            (post("/v1/write?table=nothing", rows), 404, "no table"),
            (post("/v1/sql", '{"sql": "SELECT 1"}'), 403, "analyst token"),
        ]:
            self.assertEqual(answer.status_code, status, answer.text)
            self.assertIn(words, answer.json()["message"])
        self.assertNotIn("@write", xorcast("table feeds --table strict"))

        xorcast("table alter --sql", "ALTER TABLE strict SET (bad_rows_percent = 10)")
        answer = post(path, rows + f"c,{iso(START)},nan\n")
        self.assertEqual(
            (answer.status_code, answer.headers["Xorcast-Set-Aside-Rows"]), (204, "1")
        )

    def test_a_dead_box_that_holds_rows_holds_their_window_until_it_is_back(
        self,
    ) -> None:
        create("held")
        path = "/v1/write?table=held&source=north&ack=box"
        with ThreadPoolExecutor(4) as pool:
            self.assertEqual(post(path, csv(range(30)), box=4).status_code, 202)
            answers = pool.map(
                lambda it: post(path, csv(range(it, it + 1)), box=4).status_code,
                range(30, 34),
            )
            self.assertEqual(set(answers), {202})
        xorcast("cluster fault kill n004")
        eventually(lambda: post(path, csv(range(34, 61)), box=3).status_code == 202)
        eventually(
            lambda: (
                "n004, which may still hold rows" in xorcast("table feeds --table held")
            )
        )
        self.assertIsNone(totals("held"))
        xorcast("cluster fault restart n004")
        eventually(lambda: totals("held") is not None)
        self.assertEqual(totals("held"), "120,120.000")

    def test_a_box_that_is_put_back_on_a_copy_leaves_its_window_to_an_operator(
        self,
    ) -> None:
        create("copied")
        path, data = "/v1/write?table=copied&ack=box", Path(node(4)["data_dir"])
        self.assertEqual(post(path, csv(range(30)), box=4).status_code, 202)
        eventually(lambda: totals("copied", "--provisional") == "60,60.000")
        xorcast("cluster fault pause n004")
        shutil.copytree(data, ROOT / "copy")
        xorcast("cluster fault resume n004")
        # The log hears nothing of these, and they are too few to leave a gap.
        eventually(lambda: post(path, csv(range(30, 33)), box=4).status_code == 202)
        xorcast("cluster fault kill n004")
        shutil.rmtree(data)
        (ROOT / "copy").rename(data)
        xorcast("cluster fault restart n004")
        eventually(lambda: post(path, csv(range(33, 61)), box=4).status_code == 202)
        eventually(lambda: totals("copied", "--provisional") == "114,114.000")
        self.assertIsNone(totals("copied"))
        self.assertIn("may have lost rows", xorcast("table feeds --table copied"))

    def test_rows_that_a_box_holds_on_an_island_reach_its_live_result(self) -> None:
        create("island")
        (ROOT / "count.sql").write_text("SELECT count(*) AS n FROM island")
        first = (int(time.time()) - START) // WINDOW_S * WINDOW_S - WINDOW_S
        window, path = iso(START + first), "/v1/write?table=island&ack=box"
        xorcast(f"schedule set --name island --sql count.sql --from {window}")

        def is_live(rows: int) -> bool:
            done = run(
                f"schedule live --name island --window {window} --node n008 --output live.csv"
            )
            return (
                done.returncode == 0
                and (ROOT / "live.csv").read_text() == f"n\n{rows}\n"
            )

        self.assertEqual(
            post(path, csv(range(first, first + 30)), box=7).status_code, 202
        )
        eventually(lambda: is_live(60))
        xorcast("cluster fault isolate 2")
        try:
            rest = csv(range(first + 30, first + 61))
            self.assertEqual(post(path, rest, box=7).status_code, 202)
            eventually(lambda: is_live(120))
        finally:
            xorcast("cluster fault rejoin 2")
        eventually(
            lambda: (
                run(f"sql --window {window}", "SELECT count(*) AS n FROM island").stdout
                == "n\n120\n"
            )
        )
        xorcast("schedule remove --name island")

    def test_a_gap_is_given_up_only_if_the_table_says_so(self) -> None:
        create("gaps")
        for seconds in [range(10), range(40, 61)]:
            self.assertEqual(
                post("/v1/write?table=gaps", csv(seconds)).status_code, 204
            )
        self.assertIsNone(totals("gaps"))
        self.assertIn("has a gap", xorcast("table feeds --table gaps"))
        xorcast(
            "table alter --sql", "ALTER TABLE gaps SET (give_up_after_seconds = 30)"
        )
        eventually(lambda: totals("gaps") == "60,60.000")
        self.assertIn("give_up_after_seconds declared lost", xorcast("audit log"))


def psql(
    *statements: str, role: str = "write", user: str = "me"
) -> subprocess.CompletedProcess[str]:
    host, port = node(1)["postgres"].split(":")
    command = [
        "psql",
        "-XAt",
        "-h",
        host,
        "-p",
        port,
        "-U",
        user,
        *(f"--command={it}" for it in statements),
    ]
    environment = os.environ | {"PGPASSWORD": token(role)}
    return subprocess.run(
        command, cwd=ROOT, env=environment, capture_output=True, text=True, check=False
    )


def connect() -> psycopg.Connection[Any]:
    host, port = node(1)["postgres"].split(":")
    return psycopg.connect(host=host, port=port, user="me", password=token("admin"))


def create_plain(table: str) -> None:
    """Without a key, so that a row which is added twice shows."""
    (ROOT / f"{table}.sql").write_text(
        f"CREATE TABLE {table} (meter VARCHAR, ts TIMESTAMP, kw DECIMAL(9, 3)) WITH (window_seconds = {WINDOW_S})"
    )
    xorcast(f"table create --schema {table}.sql")


class Loads(unittest.TestCase):
    def test_a_load_counts_whole_and_once_and_its_windows_are_final(self) -> None:
        create_plain("history")
        (ROOT / "sum.sql").write_text("SELECT count(*) AS n FROM history")
        xorcast(f"schedule set --name history --sql sum.sql --from {iso(START)}")
        (ROOT / "now.csv").write_text(csv(range(60)))
        (ROOT / "far.csv").write_text("meter,ts,kw\na,2001-01-01,1\na,2099-01-01,1\n")
        (ROOT / "bad.csv").write_text("meter,ts,kw\na,2001-01-01,1\na,2001-01-02,x\n")
        refused = run("load --table history now.csv bad.csv")
        self.assertEqual(refused.returncode, 2)
        self.assertIn("bad.csv, line 3", refused.stderr)
        self.assertEqual(xorcast("table windows --table history"), "")
        for verdict in ["122 rows of 2 files loaded", "had been loaded before"]:
            self.assertIn(verdict, xorcast("load --table history now.csv far.csv"))
        self.assertEqual(
            xorcast(
                "sql --window 2001-01-01T00:00Z --window 2099-01-01T00:00Z",
                "SELECT count(*) AS n FROM history",
            ),
            "n\n2\n",
        )
        eventually(
            lambda: (
                run(
                    f"schedule result --name history --window {iso(START)} --output n.csv"
                ).returncode
                == 0
            )
        )
        self.assertEqual(
            ((ROOT / "n.csv").read_text(), xorcast("table feeds --table history")),
            ("n\n120\n", ""),
        )

        pushed = run(
            f"ingest --node n000 --table history --window {iso(START)} far.csv"
        )
        self.assertIn("now owes a receipt for every window", pushed.stderr)
        xorcast("schedule remove --name history")

    def test_psql_copies_and_inserts(self) -> None:
        create_plain("typed")
        (ROOT / "rows.csv").write_text(csv(range(10)))
        copy, time = r"\copy typed FROM rows.csv CSV HEADER", iso(START)
        insert = f"INSERT INTO typed (ts, kw, meter) VALUES ('{time}', -0.5, 'it''s'), (TIMESTAMP '{time}', NULL, 'c')"
        self.assertEqual(psql(copy, insert).stdout, "COPY 20\nINSERT 0 2\n")
        for done, words in [
            (psql(copy, role="analyst"), "only reads"),
            (psql("SELECT 1"), "analyst token"),
            (
                psql(r"\copy typed (kw, ts, meter) FROM rows.csv CSV HEADER"),
                "in another place",
            ),
            (
                psql(
                    "BEGIN",
                    copy,
                    f"INSERT INTO typed VALUES ('a', '{time}', 0.0001)",
                    "COMMIT",
                ),
                'row 1, column "kw"',
            ),
            (psql("INSERT INTO typed SELECT * FROM typed"), "only form of INSERT"),
        ]:
            self.assertIn(words, done.stderr)
        self.assertEqual(totals("typed"), "22,19.500")
        psql(insert, "SET xorcast.request_id = 'r1'", copy, copy)
        self.assertEqual(totals("typed"), "44,39.000")

    def test_a_request_is_known_by_its_cells_as_they_were_sent(self) -> None:
        """0.8.0 did not drop the spaces that a header shows to be padding."""
        create_plain("padded")
        row = f"a, {iso(START)}, 1\n"
        for header in ["meter,ts,kw", "meter, ts, kw"]:
            with connect() as db:
                db.execute("SET xorcast.request_id = 'night'")
                with db.cursor().copy("COPY padded FROM STDIN CSV HEADER") as copy:
                    copy.write(f"{header}\n{row}")
        self.assertEqual(totals("padded"), "1,1.000")

    def test_a_transaction_counts_at_its_end(self) -> None:
        create_plain("batches")
        when, insert = (
            dt.datetime.fromtimestamp(START, dt.UTC),
            "INSERT INTO batches VALUES (%s, %s, %s)",
        )
        with connect() as db:
            with db.cursor().copy("COPY batches FROM STDIN") as copy:
                for number in range(20_000):
                    copy.write_row((f"m\t{number}", when, Decimal("0.001")))
            db.cursor().executemany(insert, [("a", when, 1.5), ("b", when, 2)])
            with self.assertRaises(psycopg.DataError), db.transaction():
                db.execute(insert, ("c", when, 100))
                db.execute(insert, ("d", "yesterday", 100))
            self.assertEqual(xorcast("table windows --table batches"), "")
            db.commit()
            db.execute(insert, ("e", when, 100))
            db.rollback()
            db.autocommit = True
            db.execute(insert, ("f", when, 4))
        self.assertEqual(totals("batches"), "20003,27.500")

    def test_numbers_in_sql_are_not_read_by_the_marks_of_files(self) -> None:
        create("german", "decimal_mark = ',', thousands_mark = '.'")
        with connect() as db:
            db.execute(
                "INSERT INTO german VALUES ('a', %s, 1.234), ('b', %s, %b)",
                (iso(START), iso(START), 1.234),
            )
            db.execute(
                "INSERT INTO german VALUES ('c', %s, %s)", (iso(START), Decimal("-0.5"))
            )
            with db.cursor().copy("COPY german FROM STDIN") as copy:
                copy.write_row(("d", iso(START), 2.125))
            with db.cursor().copy("COPY german FROM STDIN CSV DELIMITER ';'") as copy:
                copy.write(f"e;{iso(START)};1.000,5\n")
        self.assertEqual(totals("german"), "5,1004.593")

    def test_a_copied_file_gives_its_rows_or_an_error(self) -> None:
        create("saved")
        row = f"a,{iso(START)},1"
        with connect() as db:
            db.autocommit = True

            def copy_in(options: str, text: str) -> None:
                with db.cursor().copy(
                    f"COPY saved FROM STDIN CSV {options}".encode()
                ) as copy:
                    copy.write(text)

            with self.assertRaisesRegex(psycopg.DataError, "carriage return"):
                copy_in("HEADER", f"meter,ts,kw\r{row}\r")
            with self.assertRaisesRegex(psycopg.DataError, "another place"):
                copy_in("HEADER", f"k W,ts,Meter#\n1,{iso(START)},7\n")
            copy_in("", f"\ufeff{row}\r\n{row}\r\n")
        self.assertEqual(totals("saved"), "1,1.000")

    def test_only_the_error_08007_follows_a_commit_in_its_message(self) -> None:
        create_plain("ahead")
        insert = f"INSERT INTO ahead VALUES ('a', '{iso(START)}', 1)"

        def error_of(rest: str) -> str | None:
            with connect() as db, self.assertRaises(psycopg.Error) as failure:
                db.autocommit = True
                db.execute(f"BEGIN; {insert}; COMMIT; {rest}".encode())
            return failure.exception.sqlstate

        for rest in [
            "SELEC 1",
            "SELECT 1; SELECT (1",
            "INSERT INTO ahead VALUE (1",
            "SET x = 1 + 1",
            "DELETE FRO",
            f"{insert} ON CONFLICT DO NOTHING",
            f"{insert} RETURNING kw",
            "INSERT INTO ahead SELECT * FROM ahead",
            "SET TIME ZONE 'Europe/Berlin'",
            "SHOW no_such_setting",
            "VACUUM ahead",
            "SELECT no_such_function(1)",
        ]:
            self.assertNotEqual(error_of(rest), "08007", rest)
        self.assertEqual(error_of(insert.replace(", 1)", ", 'x')")), "08007")
        with connect() as db:
            db.autocommit = True
            sound = "SET xorcast.provisional = on; SHOW TimeZone; SELECT 1"
            db.execute(f"BEGIN; {insert}; COMMIT; {sound}; {insert}".encode())
            self.assertRaises(psycopg.ProgrammingError, db.execute, "SELEC 1")
        self.assertEqual(totals("ahead"), "3,3.000")

    def test_a_transaction_that_only_reads_cannot_write(self) -> None:
        create_plain("guarded")
        insert = f"INSERT INTO guarded VALUES ('a', '{iso(START)}', 1)"
        for guard in [
            "BEGIN READ ONLY",
            "SET default_transaction_read_only = on",
            "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
        ]:
            with connect() as db:
                db.autocommit = True
                db.execute(guard.encode())
                with self.assertRaises(psycopg.errors.ReadOnlySqlTransaction):
                    db.execute(insert.encode())
                db.execute(f"ROLLBACK; BEGIN READ WRITE; {insert}; COMMIT".encode())
        self.assertEqual(totals("guarded"), "3,3.000")


class Switching(unittest.TestCase):
    def test_a_merge_changes_only_its_own_meters(self) -> None:
        (ROOT / "meters.sql").write_text(
            "CREATE TABLE meters (meter VARCHAR, feeder VARCHAR) WITH (lookup = true)"
        )
        xorcast("table create --schema meters.sql")
        (ROOT / "all.csv").write_text(
            "meter,feeder\n" + "".join(f"m{it},f1\n" for it in range(1000))
        )
        (ROOT / "some.csv").write_text("meter,feeder\nm1,f2\nm2,f2\nnew,f2\n")
        ingest = "ingest --node n002 --table meters"
        xorcast(f"{ingest} all.csv")
        self.assertIn(
            "replaces 2 rows of meters, which now has 1001",
            xorcast(f"{ingest} --merge-on meter some.csv"),
        )
        counts = xorcast(
            "sql", "SELECT feeder, count(*) AS n FROM meters GROUP BY 1 ORDER BY 1"
        )
        self.assertEqual(counts, "feeder,n\nf1,998\nf2,3\n")
        self.assertIn(
            "replaces all 1001 rows of meters, which now has 3",
            xorcast(f"{ingest} some.csv"),
        )

    def test_a_switch_holds_from_its_very_second(self) -> None:
        (ROOT / "wiring.sql").write_text(
            "CREATE TABLE wiring (meter VARCHAR, feeder VARCHAR, valid_from TIMESTAMP, valid_to TIMESTAMP) WITH (lookup = true)"
        )
        xorcast("table create --schema wiring.sql")
        switch = iso(START + 20)
        for rows in [
            "a,f1,2000-01-01,9999-01-01\nb,f1,2000-01-01,9999-01-01\n",
            f"a,f1,2000-01-01,{switch}\na,f2,{switch},9999-01-01\n",
        ]:
            (ROOT / "w.csv").write_text("meter,feeder,valid_from,valid_to\n" + rows)
            xorcast("ingest --node n000 --table wiring --merge-on meter w.csv")
        create("wired")
        self.assertEqual(post("/v1/write?table=wired", csv(range(61))).status_code, 204)
        sums = xorcast(
            f"sql --window {iso(START)}",
            "SELECT feeder, sum(kw) AS kw FROM wired r JOIN wiring w "
            "ON r.meter = w.meter AND ts >= valid_from AND ts < valid_to GROUP BY 1 ORDER BY 1",
        )
        self.assertEqual(sums, "feeder,kw\nf1,80.000\nf2,40.000\n")


class Mqtt(unittest.TestCase):
    """With the real Mosquitto, set up as the example says."""

    def set_up(self, table: str) -> None:
        create(
            table, "lateness_seconds = 0, silence_seconds = 60, bad_rows_percent = 1"
        )
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        self.table, self.folder = table, ROOT / f"{table}.mosquitto"
        self.folder.mkdir()
        (self.folder / "broker.conf").write_text(
            f"listener {self.port} 127.0.0.1\nallow_anonymous true\nuser {getpass.getuser()}\n"
            f"log_dest none\npersistence_location {self.folder}/\n"
            + (MOSQUITTO / "xorcast.conf").read_text()
        )
        self.start_broker()

    def start(self, *command: str) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            command, cwd=self.folder, stderr=subprocess.PIPE, text=True
        )
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def run_guard(self, step: str, result: str = "") -> None:
        """As systemd would."""
        lines = (MOSQUITTO / "crash-guard.conf").read_text().splitlines()
        [line] = (it.split("=", 1)[1] for it in lines if it.startswith(step))
        line = line.replace("$$", "$").replace("/var/lib/mosquitto", str(self.folder))
        environment = os.environ | {"SERVICE_RESULT": result}
        subprocess.run(shlex.split(line), env=environment, check=True)

    def start_broker(self) -> None:
        self.run_guard("ExecStartPre")
        program = shutil.which("mosquitto") or "/usr/sbin/mosquitto"
        self.broker = self.start(program, "-c", "broker.conf")

    def restart_broker(self, how: signal.Signals) -> None:
        self.broker.send_signal(how)
        self.run_guard("ExecStopPost", "signal" if self.broker.wait() else "success")
        self.start_broker()

    def launch_collector(self) -> subprocess.Popen[str]:
        words = f"collect --mqtt mqtt://127.0.0.1:{self.port} --topic meters/# --table {self.table} --precision s"
        spool = node(2)["spool_dir"]
        return self.start(
            PROGRAM, *words.split(), "--broker-keeps-all", "--spool", spool
        )

    def start_collector(self) -> subprocess.Popen[str]:
        process = self.launch_collector()
        assert process.stderr and any("collecting" in it for it in process.stderr)
        return process

    def publish(self, messages: list[str], flags: str = "-q 1 -l") -> None:
        command = f"mosquitto_pub -h 127.0.0.1 -p {self.port} -t meters/1 {flags}"
        eventually(
            lambda: (
                subprocess.run(
                    command.split(),
                    input="\n".join(messages),
                    text=True,
                    capture_output=True,
                    check=False,
                ).returncode
                == 0
            )
        )

    def test_a_crash_of_the_broker_leaves_its_window_to_an_operator(self) -> None:
        self.set_up("crashed")
        collector = self.start_collector()
        self.publish([csv(range(30))], "-q 1 -s")
        eventually(lambda: totals("crashed", "--provisional") == "60,60.000")
        collector.kill()
        self.publish([csv(range(30, 33))], "-q 1 -s")
        self.restart_broker(signal.SIGKILL)
        self.start_collector()
        self.publish([csv(range(33, 61))], "-q 1 -s")
        eventually(lambda: totals("crashed", "--provisional") == "114,114.000")
        self.assertIsNone(totals("crashed"))

    def test_a_session_that_an_unanswered_try_has_made_is_not_the_old_one(self) -> None:
        self.set_up("unanswered")
        collector = self.start_collector()
        self.publish([csv(range(30))], "-q 1 -s")
        eventually(lambda: totals("unanswered", "--provisional") == "60,60.000")
        collector.kill()
        self.restart_broker(signal.SIGKILL)
        self.publish([csv(range(30, 33))], "-q 1 -s")
        self.broker.send_signal(signal.SIGSTOP)
        collector = self.launch_collector()
        eventually(self.has_unread_connect)
        collector.kill()
        collector.wait()
        self.broker.send_signal(signal.SIGCONT)
        eventually(lambda: not self.has_unread_connect())
        self.start_collector()
        self.publish([csv(range(33, 61))], "-q 1 -s")
        eventually(lambda: totals("unanswered", "--provisional") == "114,114.000")
        self.assertIsNone(totals("unanswered"))

    def has_unread_connect(self) -> bool:
        """The end of a connection counts as one byte."""
        sockets = (it.split() for it in Path("/proc/net/tcp").read_text().splitlines())
        own = (it for it in sockets if it[1] == f"0100007F:{self.port:04X}")
        return any(it[3] != "0A" and int(it[4].split(":")[1], 16) > 1 for it in own)

    def test_no_window_is_final_and_empty_once_a_collector_has_begun(self) -> None:
        self.set_up("begun")
        self.start_collector()
        self.assertIsNone(totals("begun"))

    def test_nor_once_it_has_returned_after_its_source_was_stopped(self) -> None:
        self.set_up("returned")
        collector = self.start_collector()
        collector.kill()
        collector.wait()
        admin = {"Authorization": f"Bearer {token('admin')}"}
        feeds = node(0)["api"] + "/v1/feeds?table=returned"
        (feed,) = HTTP.get(feeds, headers=admin, timeout=60).json()
        xorcast(f"table stop-feeding --table returned --source {feed['source']}")
        self.assertIsNotNone(totals("returned"))
        self.start_collector()
        self.assertIsNone(totals("returned"))

    def test_a_new_sources_first_message_is_missed_if_it_is_too_large(self) -> None:
        self.set_up("dumped")
        self.start_collector()
        self.publish(["x" * (8 << 20)], "-q 1 -s")
        self.publish([csv(range(61))], "-q 1 -s")
        eventually(lambda: totals("dumped", "--provisional") == "120,120.000")
        self.assertIsNone(totals("dumped"))

    def test_no_message_is_lost_when_the_collector_is_killed_or_the_broker_restarts(
        self,
    ) -> None:
        self.set_up("broker")
        collector, publish = self.start_collector(), self.publish
        publish(
            [
                json.dumps({"meter": meter, "ts": iso(START + it), "kw": 1})
                for it in range(20)
                for meter in "ab"
            ]
        )
        collector.kill()
        collector.wait()
        publish(
            [
                "23.5",
                # A backlog of another window, which the next collector gets all at once.
                *[f"broker,meter=a kw=1 {START - 1}"] * 3000,
                *(
                    f"broker,meter={meter} kw=1 {START + it}"
                    for it in range(20, 40)
                    for meter in "ab"
                ),
            ]
        )
        publish([csv(range(40, 50))], "-q 0 -s")
        publish([csv(range(50, 55))], "-q 1 -s")
        self.restart_broker(signal.SIGTERM)
        self.start_collector()
        publish([csv(range(55, 61))], "-q 1 -s")
        eventually(lambda: totals("broker") is not None)
        self.assertEqual(totals("broker"), "120,120.000")
        refused = Path(node(2)["spool_dir"], ".streams/broker/box/refused")
        self.assertIn(
            "23.5", "".join(path.read_text() for path in refused.glob("*.why"))
        )


class Infer(unittest.TestCase):
    def test_the_statement_reads_its_files_and_leaves_real_doubts_to_a_person(
        self,
    ) -> None:
        (ROOT / "odd.csv").write_text(
            "Meter ID;Read At;Sent;kWh;Code;Count;OK\n"
            "7;13/01/2027 10:00;01/02/2027 10:00;1,5;007;1;true\n"
            "8;01/02/2027 10:15;02/02/2027 10:00;NA;12;2;false\n"
        )
        (ROOT / "doubt.csv").write_text("day,kw\n01/02/2027 10:00,0.12345\n")
        odd, doubt = (
            subprocess.run(
                [PROGRAM, "table", "infer", name],
                cwd=ROOT,
                check=True,
                stdout=subprocess.PIPE,
                text=True,
            ).stdout
            for name in ["odd.csv", "doubt.csv"]
        )
        self.assertIn(
            "-- 7,2027-01-13T10:00:00Z,2027-02-01T10:00:00Z,1.500,007,1,True\n", odd
        )
        self.assertIn("day VARCHAR,\n  kw DECIMAL(18, 6)", doubt)
        self.assertIn("Choose one", doubt)
        (ROOT / "odd.sql").write_text(odd)
        xorcast("table create --schema odd.sql")
        self.assertIn("2 rows", xorcast("load --table readings odd.csv"))


if __name__ == "__main__":
    unittest.main()
