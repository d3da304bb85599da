"""Talks to a local cluster with psql, psycopg and asyncpg. Usage: clients_check.py PATH_TO_XORCAST"""

import datetime as dt
import hashlib
import json
import math
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any

import asyncpg
import pg8000.native
import psycopg
from psycopg import errors
from psycopg.types import TypeInfo

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
WINDOW = "ts >= '2027-01-05 10:00' AND ts < '2027-01-05 10:15'"
ENDLESS = "SELECT sum((a.value + b.value) % 7) FROM range(1000000) a, range(1000000) b"
TEN = dt.datetime(2027, 1, 5, 10, tzinfo=dt.UTC)


def xorcast(words: str) -> str:
    command = [PROGRAM, *words.split(), "--cluster", "c"]
    return subprocess.run(
        command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def setUpModule() -> None:
    rows = "meter,ts,kwh\na,2027-01-05 10:00:10,1.5\na,2027-01-05 10:00:50,2.5\nit's,2027-01-05 10:06:00,\n"
    (ROOT / "r.csv").write_text(rows)
    (ROOT / "r.sql").write_text(
        "CREATE TABLE r (meter VARCHAR, ts TIMESTAMP, kwh DECIMAL(9, 3))"
    )
    (ROOT / "receipt").write_text(
        f"{hashlib.sha256(rows.encode()).hexdigest()}  r.csv\n"
    )
    unittest.addModuleCleanup(xorcast, "cluster down")
    xorcast("cluster up --segments 1 --nodes-per-segment 5")
    xorcast("table create --schema r.sql")
    (ROOT / "s.sql").write_text('SELECT meter, count(*) AS "It\'s" FROM r GROUP BY 1')
    xorcast("schedule set --name my-load --sql s.sql")
    xorcast(
        "ingest --node n001 --table r --window 2027-01-05T10:00Z --receipt receipt r.csv"
    )


def address(role: str = "analyst") -> dict[str, str]:
    host, port = json.loads((ROOT / "c/cluster.json").read_text())["nodes"][2][
        "postgres"
    ].split(":")
    return {
        "host": host,
        "port": port,
        "user": "me",
        "password": (ROOT / f"c/{role}.token").read_text().strip(),
    }


def connect(role: str = "analyst", **more: str) -> psycopg.Connection[Any]:
    return psycopg.connect(
        psycopg.conninfo.make_conninfo("", **(address(role) | more)), autocommit=True
    )


def start_psql(*statements: str, **more: str) -> subprocess.Popen[str]:
    environment = os.environ | {
        f"PG{name.upper()}": value for name, value in (address() | more).items()
    }
    command = [
        "psql",
        "-XAtw",
        "-P",
        "null=NULL",
        *(f"--command={it}" for it in statements),
    ]
    return subprocess.Popen(
        command,
        env=environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def psql(*statements: str, **more: str) -> str:
    return start_psql(*statements, **more).communicate()[0]


def wait_until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)


def is_running() -> bool:
    return any(
        job["state"] == "running" for job in json.loads(xorcast("job list --json"))
    )


class Psql(unittest.TestCase):
    def test_queries(self) -> None:
        self.assertEqual(
            psql(f"SELECT meter, sum(kwh) FROM r WHERE {WINDOW} GROUP BY 1"),
            "a|4.000\nit's|NULL\n",
        )
        self.assertEqual(
            psql("SELECT '', NULL, 'é;'; /* ; */ SELECT 1 AS a, 2 AS a"),
            "|NULL|é;\n1|2\n",
        )
        self.assertEqual(psql("SHOW TABLES"), "r\nresults.my-load\nlatest.my-load\n")
        self.assertIn("kwh|DECIMAL(9, 3)|YES\n", psql("DESCRIBE r"))
        self.assertEqual(
            psql(
                "SET xorcast.from TO '2027-01-05T10:00Z'",
                "SET xorcast.to TO '2027-01-05T10:15Z'",
                "SELECT count(*) FROM public.r",
            ),
            "SET\nSET\n3\n",
        )

    def test_a_range_with_only_an_end_has_every_row_and_is_provisional(self) -> None:
        self.assertRegex(
            psql(
                "SET xorcast.to TO '2027-01-05T10:15Z'", "SELECT count(*) FROM public.r"
            ),
            "^SET\nNOTICE: +the answer is provisional: .* 2027-01-05T09:45Z and earlier.*\n3\n$",
        )

    def test_listing_tables_and_columns(self) -> None:
        for command in [r"\d", r"\dt"]:
            self.assertEqual(
                psql(command),
                "latest|my-load|table|xorcast\npublic|r|table|xorcast\nresults|my-load|table|xorcast\n",
            )
        self.assertRegex(
            psql(r"\dt+ results.*"),
            r"^results\|my-load\|table\|xorcast\|permanent\|[^\n]*\n$",
        )
        self.assertEqual(
            psql(r"\dn"), "latest|xorcast\npublic|xorcast\nresults|xorcast\n"
        )
        self.assertEqual(
            psql(r"\d r"),
            "meter|text|||\nts|timestamp without time zone|||\nkwh|numeric(9,3)|||\n",
        )
        self.assertRegex(
            psql(r'\d+ results."my-load"'),
            r"(?s)^meter\|text.*It's\|bigint.*boolean\|\|not null",
        )
        self.assertIn("Did not find", psql(r"\d nothing"))
        self.assertEqual(psql("SELECT count(*) FROM pg_index"), "0\n")
        self.assertRegex(psql("SELECT * FROM pg_catalog.pg_locks"), "^ERROR.*pg_locks")

    def test_refusals_leave_the_session_usable(self) -> None:
        for sql, words in [
            ("SELEC 1", "SELEC"),
            ("SELECT 'open", "Unterminated"),
            ("SELECT * FROM nothing", "no table nothing"),
            ("SELECT * FROM r", "which windows"),
            ("DROP TABLE r", "only reads"),
            ("COPY r TO 'r.csv'", "the forms of COPY"),
            ("SET TIME ZONE 'Europe/Paris'", "always UTC"),
            ("SET statement_timeout = soon", "whole number"),
            ("SET work_mem = 1", "no setting"),
        ]:
            self.assertRegex(psql(sql, "SELECT 7"), f"(?s)^ERROR: .*{words}.*\n7\n$")
        self.assertIn("not a valid token", psql("SELECT 1", password="wrong"))
        self.assertIn(
            "analyst token", psql("SELECT 1", password=address("read")["password"])
        )

    def test_a_timeout_cancels_the_job(self) -> None:
        self.assertRegex(
            psql("SET statement_timeout = '1 s'", ENDLESS),
            "^SET\nERROR: .*statement_timeout",
        )
        wait_until(lambda: not is_running())

    def test_a_provisional_answer_needs_the_setting_and_has_a_notice(self) -> None:
        sql = "SELECT count(*) FROM r WHERE ts BETWEEN '2027-01-05 10:00' AND '2027-01-05 10:20'"
        self.assertRegex(
            psql(sql),
            "^ERROR: .*not complete: for 2027-01-05T10:15Z.*xorcast.provisional",
        )
        for said in [
            psql(f"SET xorcast.provisional = on; {sql}"),
            psql(sql, options="-c xorcast.provisional=on"),
            psql(sql, database="provisional"),
        ]:
            self.assertRegex(
                said,
                "(?s)NOTICE: +the answer is provisional: for 2027-01-05T10:15Z.*\n3\n$",
            )
        self.assertIn(
            "ERROR", psql("BEGIN", "SET xorcast.provisional = on", "ROLLBACK", sql)
        )

    def test_an_interrupt_or_a_lost_client_cancels_the_job(self) -> None:
        for sent, words in [(signal.SIGINT, "cancel"), (signal.SIGKILL, "")]:
            process = start_psql(ENDLESS)
            wait_until(is_running)
            process.send_signal(sent)
            self.assertIn(words, process.communicate()[0].lower())
            wait_until(lambda: not is_running())


class Psycopg(unittest.TestCase):
    def test_values_come_back_as_they_went(self) -> None:
        values = (
            *(
                True,
                None,
                -7,
                2**62,
                0.1,
                -1e300,
                math.inf,
                Decimal("-0.050"),
                Decimal("12345678901234567890123456789012.3456"),
            ),
            *("", "'", "''x'''", "\\'; SELECT 1 --", "é\n$1"),
            *(
                TEN,
                TEN.replace(tzinfo=None, microsecond=5),
                TEN.date(),
                dt.time(1, 2, 3, 400),
            ),
        )
        with connect() as connection:
            for mark in ["%s", "%t"]:
                for binary in [False, True]:
                    sql = "SELECT " + ", ".join([mark] * len(values))
                    self.assertEqual(
                        connection.execute(sql, values, binary=binary).fetchall(),
                        [values],
                    )
            self.assertRaisesRegex(
                errors.NotSupportedError,
                "array",
                connection.execute,
                "SELECT 'a' = any(%s)",
                [["a"]],
            )
            self.assertEqual(
                connection.execute("SELECT 1-%s, '$1'", [-1]).fetchall(), [(2, "$1")]
            )

    def test_the_end_of_the_day_is_a_time(self) -> None:
        end = (86_400_000_000).to_bytes(8)
        with connect() as connection:
            for form, wanted in enumerate([b"24:00:00.000000", end]):
                result = connection.pgconn.exec_params(
                    b"SELECT $1", [end], [1083], [1], form
                )
                self.assertEqual(result.get_value(0, 0), wanted)

    def test_what_sqlalchemy_asks_when_it_connects(self) -> None:
        by_name = "SELECT t.oid, typarray FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns.oid WHERE typname = %s"
        with connect() as connection:
            connection.autocommit = False
            self.assertEqual(
                connection.execute("select current_schema()").fetchall(), [("public",)]
            )
            self.assertEqual(
                [
                    connection.execute(by_name, [it]).fetchall()
                    for it in ["hstore", "int8"]
                ],
                [[], [(20, 0)]],
            )
            found = [TypeInfo.fetch(connection, it) for it in ["hstore", "bigint"]]
            self.assertEqual([it and it.oid for it in found], [None, 20])

    def test_parameters_choose_the_windows_in_a_transaction(self) -> None:
        sql = "SELECT kwh FROM r WHERE ts >= %s AND ts < %s + %s AND meter = %s ORDER BY ts DESC LIMIT %s"
        with connect() as connection:
            connection.autocommit = False
            for meter, limit, rows in [
                ("a", 1, [(Decimal("2.5"),)]),
                ("it's", 5, [(None,)]),
                ("' OR ''='", 5, []),
            ]:
                parameters = [TEN, TEN, dt.timedelta(minutes=15), meter, limit]
                self.assertEqual(
                    connection.execute(sql, parameters, prepare=True).fetchall(), rows
                )
            self.assertRaises(
                errors.ProgrammingError, connection.execute, "SELECT nothing(%s)", [1]
            )
            connection.rollback()
            self.assertEqual(connection.execute("SELECT 1").fetchall(), [(1,)])

    def test_a_statement_is_described_before_it_has_values(self) -> None:
        with connect() as connection:
            link = connection.pgconn
            link.prepare(
                b"s", b"SELECT count(*), max(ts) FROM r WHERE ts >= $1 AND ts < $2"
            )
            described = link.describe_prepared(b"s")
            self.assertEqual(
                (described.nparams, described.ftype(0), described.ftype(1)),
                (2, 20, 1114),
            )
            self.assertEqual(
                link.exec_prepared(
                    b"s", [b"2027-01-05 10:00", b"2027-01-05 10:05"]
                ).get_value(0, 0),
                b"2",
            )

    def test_a_long_answer_is_whole_and_long_sql_is_refused(self) -> None:
        with connect() as connection:
            rows = connection.execute(
                "SELECT value FROM range(%s) ORDER BY 1", [300_000]
            ).fetchall()
            self.assertTrue(rows == [(it,) for it in range(300_000)])
            self.assertRaisesRegex(
                errors.Error, "limit", connection.execute, "SELECT %s", ["x" * 300_000]
            )
            self.assertRaises(
                errors.OperationalError,
                connection.execute,
                "SELECT %s",
                ["x" * 3_000_000],
            )

    def test_prepared_statements_are_bounded(self) -> None:
        with connect() as connection:

            def prepare(name: bytes) -> bytes:
                return connection.pgconn.prepare(
                    name, b"SELECT '" + b"x" * 200_000 + b"'"
                ).error_message

            self.assertEqual([prepare(b"s%d" % it) for it in range(5)], [b""] * 5)
            self.assertIn(b"too many", prepare(b"more"))
            connection.execute("DEALLOCATE ALL")
            self.assertEqual(prepare(b"more"), b"")

    def test_silent_connections_keep_nobody_out(self) -> None:
        silent = [
            socket.create_connection((address()["host"], int(address()["port"])))
            for _ in range(600)
        ]
        with connect() as connection:
            self.assertEqual(connection.execute("SELECT 1").fetchall(), [(1,)])
        self.assertEqual(silent[0].recv(1), b"")
        # It did not have to wait for the others to time out.
        self.assertRaises(BlockingIOError, silent[200].recv, 1, socket.MSG_DONTWAIT)
        for it in silent:
            it.close()

    def test_cancelling(self) -> None:
        with connect() as connection:

            def cancel() -> None:
                wait_until(is_running)
                connection.cancel()

            threading.Thread(target=cancel).start()
            self.assertRaises(
                errors.QueryCanceled, connection.execute, ENDLESS, binary=True
            )
            wait_until(lambda: not is_running())
            self.assertEqual(connection.execute("SELECT 1").fetchall(), [(1,)])

    def test_grafana(self) -> None:
        """Its ping and version, and what $__timeGroupAlias, $__timeEpoch and $__timeFilter become."""
        between = "ts BETWEEN '2027-01-05T09:00:00.123Z' AND '2027-01-05T10:14:00Z'"
        start = TEN.timestamp()
        with connect() as connection:
            connection.execute("-- ping")
            connection.execute(";")
            for binary in [False, True]:
                for sql, rows in [
                    (
                        "SELECT current_setting('server_version_num')::int/100 as version",
                        [(1600,)],
                    ),
                    (
                        f'SELECT floor(extract(epoch from ts)/300)*300 AS "time", meter AS metric, avg(kwh) FROM r WHERE {between} GROUP BY 1, 2 ORDER BY 1',
                        [(start, "a", 2), (start + 300, "it's", None)],
                    ),
                    (
                        f'SELECT extract(epoch from ts) as "time", kwh FROM r WHERE {between} ORDER BY 1 LIMIT 1',
                        [(start + 10, 1.5)],
                    ),
                    (
                        f'SELECT ts AS "time" FROM r WHERE {between} ORDER BY 1 LIMIT 1',
                        [(TEN.replace(tzinfo=None, second=10),)],
                    ),
                ]:
                    self.assertEqual(
                        connection.execute(sql, binary=binary).fetchall(), rows
                    )

    def test_grafanas_query_builder(self) -> None:
        """The constructs with which it lists tables and columns."""
        path = "string_to_array(current_setting('search_path'), ',')"
        is_on_path = f"""quote_ident(table_schema) IN (
            SELECT CASE WHEN trim(p[n]) = '"$user"' THEN user ELSE trim(p[n]) END
            FROM generate_series(array_lower({path}, 1), array_upper({path}, 1)) AS n, {path} p)"""
        tables = f"""SELECT CASE WHEN {is_on_path} THEN '' ELSE quote_ident(table_schema) || '.' END
                || quote_ident(table_name) AS "table" FROM information_schema.tables
            WHERE quote_ident(table_schema) NOT IN ('pg_catalog') ORDER BY CASE WHEN {is_on_path} THEN 0 ELSE 1 END, 1"""
        columns = f"""SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
            WHERE CASE WHEN array_length(parse_ident(%(table)s), 1) = 2
                THEN quote_ident(table_schema) = (parse_ident(%(table)s))[1]
                    AND quote_ident(table_name) = (parse_ident(%(table)s))[2]
                ELSE quote_ident(table_name) = %(table)s AND {is_on_path} END"""
        with connect() as connection:
            self.assertEqual(
                connection.execute(
                    "SELECT extversion FROM pg_extension WHERE extname = 'x'"
                ).fetchall(),
                [],
            )
            self.assertEqual(
                connection.execute(tables).fetchall(),
                [("r",), ('latest."my-load"',), ('results."my-load"',)],
            )
            self.assertCountEqual(
                connection.execute(columns, {"table": "r"}).fetchall(),
                [
                    ("meter", "text"),
                    ("ts", "timestamp without time zone"),
                    ("kwh", "numeric"),
                ],
            )
            of_results = connection.execute(
                columns, {"table": 'results."my-load"'}
            ).fetchall()
            self.assertCountEqual(
                [it[0] for it in of_results],
                ["meter", '"It\'s"', "window_start", "provisional", "missing_share"],
            )


def text_rows(
    connection: psycopg.Connection[Any], sql: str, *values: str
) -> list[tuple[Any, ...]]:
    """psycopg sends text without a type, as node-postgres and pg8000 send every value."""
    return psycopg.RawCursor(connection).execute(sql, values).fetchall()


def exchange(descriptor: int, *messages: tuple[bytes, bytes]) -> bytes:
    """Sends what libpq has no call for, and then Sync. Returns all that was said, if there was an error."""
    with socket.socket(fileno=os.dup(descriptor)) as wire:
        wire.settimeout(120)
        wire.sendall(
            b"".join(
                kind + (len(body) + 4).to_bytes(4) + body
                for kind, body in [*messages, (b"S", b"")]
            )
        )
        said = b""
        while not said.endswith(b"Z\0\0\0\5I"):
            said += wire.recv(4096)
        return said if b"ERROR" in said else b""


def run_prepared(descriptor: int, describe: bool) -> bytes:
    """As the JDBC driver does, which describes only a statement's first runs."""
    bind = (b"B", b"\0s\0\0\0\0\1\0\0\0\1" + (b"1" if describe else b"2") + b"\0\0")
    return exchange(descriptor, bind, *[(b"D", b"P\0")] * describe, (b"E", bytes(5)))


def create_lookup(name: str, columns: str, rows: str) -> None:
    (ROOT / "l.sql").write_text(f"CREATE TABLE {name} ({columns}) WITH (lookup = true)")
    (ROOT / "l.csv").write_text(rows)
    xorcast("table create --schema l.sql")
    xorcast(f"ingest --node n001 --table {name} l.csv")


class Parameters(unittest.TestCase):
    def test_a_number_without_a_type_is_as_if_written_out(self) -> None:
        rows = "(VALUES (8, 0.12, '007'), (9, 0.13, '7'), (99, 1.00, '8'), (200, 2.00, '8.5')) t (kw, kwh, name)"
        with connect() as connection:
            for sql, values in [
                ("SELECT count(*) FROM t WHERE kw > $1", ["8.5"]),
                (
                    "SELECT count(*) FROM t WHERE kw IN ($1, $2) OR kwh BETWEEN $3 AND $3",
                    ["8.5", "99", "0.125"],
                ),
                (
                    "SELECT max(CASE WHEN kw > 100 THEN $1 ELSE kw END) / 4 FROM t",
                    ["150"],
                ),
                (
                    "SELECT count(*) FROM t WHERE CASE WHEN kw > 100 THEN $1 ELSE kw END > $2",
                    ["150", "20"],
                ),
                ("SELECT sum(greatest(kw, $1) * $2) FROM t", ["10", "0.5"]),
                (
                    "SELECT max(kw) FROM (SELECT kw FROM t UNION ALL SELECT $1)",
                    ["1000"],
                ),
                ("SELECT $1 IN (SELECT kw FROM t)", ["8.5"]),
                ("SELECT max(kw * $1), max(kw // $2) FROM t", ["0.5", "7"]),
                (
                    "SELECT count(*) FROM t, (VALUES (1), ($1)) v (low) WHERE kw > low",
                    ["8.5"],
                ),
                ("SELECT count(*) FROM t, (SELECT $1 AS low) WHERE kw > low", ["8.5"]),
                (
                    "SELECT count(*) FROM t JOIN (VALUES ($1), ($2)) v (kw) USING (kw)",
                    ["8.5", "99"],
                ),
                (
                    "SELECT (SELECT count(*) FROM t WHERE kw > low) FROM (SELECT $1 AS low)",
                    ["8.5"],
                ),
                ("SELECT count(*) FROM t WHERE (kw, kwh) = (9, $1)", ["0.125"]),
                (
                    "SELECT count(*) FROM t WHERE kw IN (SELECT unnest([$1, $2]))",
                    ["8.5", "300"],
                ),
                (
                    "SELECT max(CASE WHEN kw > 10 THEN $1 ELSE $2 END) > 50 FROM t",
                    ["100", "9"],
                ),
                (
                    "SELECT t.kw FROM (SELECT $1 AS low) p ASOF JOIN t MATCH_CONDITION (low >= t.kw)",
                    ["8.5"],
                ),
                ("SELECT kw FROM t EXCEPT SELECT $1", ["8.5"]),
                ("SELECT round(max(power(kw, $1)), $2) FROM t", ["0.5", "1"]),
                (
                    "SELECT DATE '2027-01-05' + INTERVAL $1 DAY, count(*) FROM t WHERE kw > $2",
                    ["2", "8.5"],
                ),
                ("SELECT kw FROM t ORDER BY 1 LIMIT $1", ["2"]),
                (
                    "SELECT count(*) FROM t, (SELECT $1 AS low FROM t GROUP BY 1) WHERE kw > low",
                    ["8.5"],
                ),
                (
                    "SELECT count(*) FROM t, (SELECT DISTINCT ON (kw) $1 AS low FROM t) WHERE kw > low",
                    ["8.5"],
                ),
                (
                    "SELECT count(*) FROM t WHERE kw > list_max([$1, $2]) OR kw > [$1, $2][1]",
                    ["8.5", "10"],
                ),
                ("SELECT kw > $1, count(*) FROM t GROUP BY kw > $1", ["8.5"]),
            ]:
                sql = written = f"WITH t AS (SELECT * FROM {rows}) {sql}"
                for number, value in enumerate(values, 1):
                    written = written.replace(f"${number}", value)
                self.assertEqual(
                    text_rows(connection, sql, *values),
                    text_rows(connection, written),
                    sql,
                )
            both = f"SELECT count(*) FROM {rows} WHERE name = $1 OR kw = $1"
            self.assertEqual(
                text_rows(connection, both, "007"), text_rows(connection, "SELECT 1")
            )
            sql = f"SELECT count(*) FROM {rows} WHERE kw IN ({', '.join(f'${it}' for it in range(1, 3001))})"
            self.assertEqual(
                text_rows(connection, sql, *map(str, range(9, 3009))), [(3,)]
            )
            sql = f"SELECT kw, $1, $1 || kw FROM {rows} WHERE name = $1 AND kw < $2"
            self.assertEqual(
                text_rows(connection, sql, "007", "8.2"), [(8, "007", "0078")]
            )

    def test_the_offset_that_jdbc_adds_to_a_date_or_a_local_time_is_passed_over(
        self,
    ) -> None:
        unknown, date, timestamp, with_zone = 0, 1082, 1114, 1184
        with connect() as connection:
            for text, kind, wanted in [
                ("2027-01-05 10:00:00+01", timestamp, "TIMESTAMP '2027-01-05 10:00'"),
                (
                    "2027-01-05 10:00:00.5-03:30",
                    timestamp,
                    "TIMESTAMP '2027-01-05 10:00:00.5'",
                ),
                ("2027-01-05 10:00:00+01", with_zone, "TIMESTAMP '2027-01-05 09:00'"),
                ("2027-01-05 10:00:00+01", unknown, "TIMESTAMP '2027-01-05 09:00'"),
                ("2027-01-05 -05", date, "TIMESTAMP '2027-01-05'"),
            ]:
                answer = connection.pgconn.exec_params(
                    f"SELECT {wanted} = $1".encode(), [text.encode()], [kind]
                )
                self.assertEqual(answer.get_value(0, 0), b"t", (text, kind))

    def test_text_that_looks_like_a_date_with_an_offset_stays_whole(self) -> None:
        with connect() as connection:
            sql = "SELECT '2027-01-05 -01' = %s"
            self.assertEqual(
                connection.execute(sql, ["2027-01-05 -01"]).fetchall(), [(True,)]
            )

    def test_a_date_from_jdbc_without_a_type_is_read_by_its_place(self) -> None:
        with connect() as connection:
            for condition in [
                "DATE '2027-01-05' = %s",
                "TIMESTAMP '2027-01-05 00:00' = %s",
                "TIMESTAMPTZ '2027-01-04 23:00+00' = %s",
                f"(SELECT count(*) FROM r WHERE {WINDOW} AND ts::date = %s) = 3",
                f"(SELECT count(*) FROM r WHERE {WINDOW} AND ts >= %s) = 3",
            ]:
                answer = connection.execute(f"SELECT {condition}", ["2027-01-05 +01"])
                self.assertEqual(answer.fetchall(), [(True,)], condition)

    def test_a_parameter_stays_a_value_in_a_query_of_the_catalog(self) -> None:
        with connect() as connection:
            for value in ["a''b", "x\\' UNION ALL SELECT 'more' --"]:
                sql = "SELECT $1 FROM pg_tables WHERE tablename = 'r'"
                self.assertEqual(text_rows(connection, sql, value), [(value,)])

    def test_sql_that_never_ends_planning_is_refused(self) -> None:
        """The parser reads each level twice, at first in search of its IN."""
        with connect() as connection:
            with self.assertRaisesRegex(errors.ProgrammingError, "too long to plan"):
                connection.execute(
                    "SELECT " + "position(" * 40 + "1" + ", 1 IN (1))" * 40
                )
            self.assertEqual(connection.execute("SELECT 1").fetchall(), [(1,)])

    def test_deep_sql_that_names_the_catalog_is_refused(self) -> None:
        with connect() as connection:
            self.assertRaises(
                errors.ProgrammingError,
                connection.execute,
                "SELECT 1" + "+1" * 130_000 + " AS jpg_count",
            )
            self.assertEqual(connection.execute("SELECT 1").fetchall(), [(1,)])


class Asyncpg(unittest.IsolatedAsyncioTestCase):
    """It asks for the parameters' types, and sends every value in binary."""

    async def test_a_parameter_has_the_type_that_its_place_calls_for(self) -> None:
        rows = "(VALUES (8, 0.12, 0.1::double, 0.1::real, '007', true), (9, 0.13, 2.5, 2.5, '7', false)) t (kw, kwh, f, g, name, b)"
        ten, quarter = TEN.replace(tzinfo=None), dt.timedelta(minutes=15)
        cases: list[tuple[str, list[Any], Any]] = [
            ("SELECT count(*) FROM t WHERE kw >= $1", [8], 2),
            ("SELECT count(*) FROM t WHERE kw >= $1", [8.1], 1),
            ("SELECT count(*) FROM t WHERE kw >= $1", ["8.5"], 1),
            ("SELECT count(*) FROM t WHERE kw >= $1", [None], 0),
            (
                "SELECT count(*) FROM t WHERE kw IN ($1, $2) OR kwh = $3",
                [9, 2**70, Decimal("0.125")],
                1,
            ),
            ("SELECT count(*) FROM t WHERE kwh = $1", [0.13], 1),
            ("SELECT count(*) FROM t WHERE kwh BETWEEN $1 AND $2", [0.12, 0.12], 1),
            (
                "SELECT count(*) FROM t WHERE kwh >= $1",
                [Decimal("0.13" + "0" * 20 + "1")],
                0,
            ),
            (
                "SELECT 1234567.0123456791::DECIMAL(20, 10) = $1",
                [Decimal("1234567.0123456791")],
                True,
            ),
            ("SELECT to_timestamp($1)", [TEN.timestamp()], TEN),
            ("SELECT count(*) FROM t WHERE f = $1 AND g = $2", [0.1, 0.1], 1),
            (
                "SELECT count(*) FROM t WHERE f < $1 AND kw < $2",
                [math.inf, math.inf],
                2,
            ),
            ("SELECT count(*) FROM t WHERE name = $1 OR kw = $1", ["007"], 1),
            (
                "SELECT count(*) FROM t WHERE name LIKE $1 AND b = $2 AND $3",
                ["%7", True, True],
                1,
            ),
            ("SELECT count(*) FROM t WHERE $1 IS NULL OR kw = $1", [9], 1),
            ("SELECT kw FROM t ORDER BY 1 LIMIT $1 OFFSET $2", [1, 1], 9),
            ("SELECT max(kw::int) + $1 FROM t", [1], 10),
            ("SELECT round(max(f * $1), $2) FROM t", [0.5, 2], 1.25),
            ("SELECT $1::int + $2::bigint", [-2, 2**40], 2**40 - 2),
            ("SELECT $1::timestamptz", [TEN], TEN),
            ("SELECT $1", ["it's"], "it's"),
            (
                "SELECT count(*) FROM r WHERE ts >= $1 AND ts < $2",
                [ten, ten + quarter],
                3,
            ),
            (
                "SELECT count(*) FROM r WHERE ts >= $1 AND ts < $1 + $2",
                [ten, quarter / 3],
                2,
            ),
            (
                "SELECT count(*) FROM r WHERE ts >= $1 AND ts < $2 + INTERVAL 1 MINUTE",
                [ten, ten],
                2,
            ),
            (
                "SELECT count(*) FROM r WHERE ts >= $1::text AND ts < $2::timestamptz",
                ["2027-01-05 10:00", TEN + quarter],
                3,
            ),
            (
                f"SELECT count(*) FROM r WHERE {WINDOW} AND ts::date = $1 AND ts::time > $2",
                [TEN.date(), dt.time(10, 1)],
                1,
            ),
            (
                f"SELECT max(time_bucket($1, ts)) FROM r WHERE {WINDOW}",
                [quarter / 3],
                ten + quarter / 3,
            ),
            ("SELECT now() - $1 < now()", [quarter], True),
            ("SELECT count(*) FROM pg_tables WHERE tablename = $1", ["r"], 1),
        ]
        for number in [
            "0",
            "-0.050",
            "10000",
            "0.00001",
            "12345678901234567890.123456789012345678",
        ]:
            cases.append((f"SELECT {number} = $1", [Decimal(number)], True))
        connection = await asyncpg.connect(**address())
        self.addAsyncCleanup(connection.close)
        for sql, values, wanted in cases:
            with self.subTest(sql=sql, values=values):
                self.assertEqual(
                    await connection.fetchval(
                        f"WITH t AS (SELECT * FROM {rows}) {sql}", *values
                    ),
                    wanted,
                )

    async def test_a_pool_takes_its_connection_back(self) -> None:
        async with asyncpg.create_pool(**address(), min_size=1, max_size=1) as pool:
            await pool.execute("SET xorcast.provisional = on")
            self.assertEqual(await pool.fetchval("SHOW xorcast.provisional"), "off")

    async def test_a_cursor_gives_no_more_rows_once_its_transaction_has_failed(
        self,
    ) -> None:
        connection = await asyncpg.connect(**address())
        self.addAsyncCleanup(connection.close)
        async with connection.transaction():
            cursor = await connection.cursor("SELECT value FROM range(9) ORDER BY 1")
            self.assertEqual(len(await cursor.fetch(2)), 2)
            with self.assertRaises(asyncpg.SyntaxOrAccessError):
                await connection.execute("SELECT nothing")
            with self.assertRaises(asyncpg.InFailedSQLTransactionError):
                await cursor.fetch(2)


class Pg8000(unittest.TestCase):
    """It describes a statement before it has values, and sends those as text."""

    def test_a_value_beside_a_time_is_read_as_what_it_spells(self) -> None:
        login = address()
        connection = pg8000.native.Connection(**login | {"port": int(login["port"])})
        self.addCleanup(connection.close)
        ten, minute, day = (
            TEN.replace(tzinfo=None),
            dt.timedelta(minutes=1),
            "DATE '2027-01-03'",
        )
        cases: list[tuple[str, Any, Any]] = [
            ("max(epoch(ts - :p))", ten, 360),
            ("count(*) FILTER (WHERE ts - :p > INTERVAL 1 MINUTE)", ten, 1),
            ("count(*) FILTER (WHERE ts - :p < INTERVAL 1 MINUTE)", TEN, 2),
            ("epoch(:p - max(ts))", ten, -360),
            ("(:p - max(ts))::text", ten, "-00:06:00"),
            ("max(ts) - :p", minute, ten + 5 * minute),
            ("max(ts) - :p", "60", ten + 5 * minute),
            ("max(time_bucket(:p, ts))", 300, ten + 5 * minute),
            ("max(TIME '10:00' + :p)", 300, dt.time(10, 5)),
            (f"count(*) FILTER (WHERE ts < {day} + :p)", 7, 3),
            (f"count(*) FILTER (WHERE ts < {day} + :p)", minute, 0),
            (f"count(*) FILTER (WHERE ts >= {day} + 7 - :p)", 7, 3),
            (
                "count(*) FILTER (WHERE ts >= to_timestamp(:p))",
                int(TEN.timestamp()) + 60,
                1,
            ),
            (
                "count(*) OVER (ORDER BY ts ROWS BETWEEN :p PRECEDING AND :p FOLLOWING)",
                1,
                2,
            ),
        ]
        for column, value, wanted in cases:
            with self.subTest(column=column, value=value):
                rows = connection.run(f"SELECT {column} FROM r WHERE {WINDOW}", p=value)
                self.assertEqual(rows[0][0], wanted)
        # The client has been told that this column is a timestamp.
        with self.assertRaisesRegex(
            pg8000.native.DatabaseError, "a type for each parameter"
        ):
            connection.run(f"SELECT ts - :p FROM r WHERE {WINDOW}", p=ten)


class Transactions(unittest.TestCase):
    def test_the_status_is_sound_at_once_after_rollback_to(self) -> None:
        with connect() as connection:
            self.assertRaises(
                errors.ProgrammingError,
                connection.execute,
                "BEGIN; SAVEPOINT a; SELECT nothing",
            )
            connection.execute("ROLLBACK TO a")
            self.assertEqual(
                connection.info.transaction_status, psycopg.pq.TransactionStatus.INTRANS
            )

    def test_nothing_runs_in_a_transaction_that_has_failed(self) -> None:
        with connect() as connection:
            for end in ["ROLLBACK", "COMMIT"]:
                self.assertRaises(
                    errors.ProgrammingError, connection.execute, "BEGIN; SELECT nothing"
                )
                for sql in [
                    "SELECT 1",
                    "SHOW timezone",
                    "SET xorcast.provisional = on",
                    "BEGIN",
                ]:
                    for binary in [False, True]:
                        self.assertRaises(
                            errors.InFailedSqlTransaction,
                            connection.execute,
                            sql,
                            binary=binary,
                        )
                self.assertEqual(connection.execute(end).statusmessage, "ROLLBACK")
                self.assertEqual(connection.execute("SELECT 1").fetchall(), [(1,)])

    def test_a_transaction_goes_on_from_a_savepoint(self) -> None:
        with connect() as connection, connection.transaction():
            connection.execute("SET statement_timeout = 50000")
            with self.assertRaises(errors.ProgrammingError), connection.transaction():
                connection.execute("SET statement_timeout = 60000")
                connection.execute("SELECT nothing")
            self.assertEqual(
                connection.info.transaction_status, psycopg.pq.TransactionStatus.INTRANS
            )
            self.assertEqual(
                connection.execute("SHOW statement_timeout").fetchall(), [("50000ms",)]
            )

    def test_a_setting_goes_with_a_batch_or_transaction_that_fails(self) -> None:
        change, show = "SET xorcast.provisional = on", "SHOW xorcast.provisional"
        for statements, value in [
            ([f"{change}; SELECT nothing"], "off"),
            (["BEGIN", change, "SELECT nothing", "COMMIT"], "off"),
            ([f"{change}; BEGIN", "ROLLBACK"], "off"),
            ([change, "SELECT nothing"], "on"),
            ([f"BEGIN; {change}; COMMIT; SELECT nothing"], "on"),
        ]:
            self.assertEqual(
                psql(*statements, show).splitlines()[-1], value, statements
            )
        with connect() as connection:
            with self.assertRaises(errors.ProgrammingError), connection.pipeline():
                connection.execute(change)
                connection.execute("SELECT nothing")
            self.assertEqual(connection.execute(show).fetchall(), [("off",)])
            self.assertRaises(
                errors.ProgrammingError, connection.execute, "BEGIN; SELECT nothing"
            )
            self.assertEqual(
                connection.info.transaction_status, psycopg.pq.TransactionStatus.INERROR
            )

    def test_what_failed_or_has_ended_is_not_held(self) -> None:
        with connect() as connection:
            link = connection.pgconn
            for name in range(6):
                self.assertIn(
                    b"only reads",
                    link.prepare(
                        b"s%d" % name, b"DROP '" + b"x" * 200_000 + b"'"
                    ).error_message,
                )
            self.assertEqual(link.prepare(b"s", b"SHOW timezone").error_message, b"")
            for name in range(20):
                self.assertEqual(
                    exchange(link.socket, (b"B", b"p%d\0s\0" % name + bytes(6))), b""
                )


class ChangingTables(unittest.TestCase):
    def test_a_prepared_statement_never_gives_other_columns_than_it_was_described_with(
        self,
    ) -> None:
        for columns, refusal in [
            ("b INTEGER, a INTEGER", b"columns are not"),
            ("a DOUBLE, b INTEGER", b"types are not"),
        ]:
            with connect() as connection:
                create_lookup("limits", "a INTEGER, b INTEGER", "a,b\n1,2\n")
                link = connection.pgconn
                link.prepare(b"s", b"SELECT *, a + $1 FROM limits", [20])
                self.assertEqual(run_prepared(link.socket, describe=True), b"")
                self.assertEqual(run_prepared(link.socket, describe=False), b"")
                xorcast("table drop --table limits")
                create_lookup("limits", columns, "a,b\n1,2\n")
                try:
                    self.assertIn(refusal, run_prepared(link.socket, describe=False))
                    self.assertEqual(run_prepared(link.socket, describe=True), b"")
                finally:
                    xorcast("table drop --table limits")

    def test_a_query_has_the_columns_of_the_table_that_it_pinned(self) -> None:
        create_lookup("growing", "a INTEGER", "a\n1\n")
        self.addCleanup(xorcast, "table drop --table growing")
        lasts: list[int | None] = []
        is_over = threading.Event()

        def read() -> None:
            with connect() as connection:
                while not is_over.is_set():
                    lasts.append(
                        connection.execute(
                            "SELECT *, 7 AS last FROM growing", prepare=False
                        ).fetchall()[0][-1]
                    )

        with ThreadPoolExecutor() as threads:
            readers = [threads.submit(read) for _ in range(6)]
            try:
                for number in range(40):
                    alter = [
                        PROGRAM,
                        "table",
                        "alter",
                        "--cluster=c",
                        f"--sql=ALTER TABLE growing ADD COLUMN c{number} INT",
                    ]
                    subprocess.run(
                        alter, cwd=ROOT, check=True, stdout=subprocess.DEVNULL
                    )
            finally:
                is_over.set()
        self.assertEqual([it.exception() for it in readers], [None] * 6)
        self.assertEqual(set(lasts), {7})


class AsInPostgresql(unittest.IsolatedAsyncioTestCase):
    INSERT = "INSERT INTO w VALUES ('2027-01-05 10:00', 1)"
    SUM = f"SELECT sum(kw) FROM w WHERE {WINDOW}"

    def setUp(self) -> None:
        (ROOT / "w.sql").write_text("CREATE TABLE w (ts TIMESTAMP, kw DECIMAL(30, 16))")
        xorcast("table create --schema w.sql")
        self.addCleanup(xorcast, "table drop --table w")
        self.db = self.enterContext(connect("admin"))

    def test_casts_keep_what_postgresql_keeps(self) -> None:
        sql = """SELECT %s::FLOAT = 0.1e0, 100000 * %s::NUMERIC, CAST(%s AS DECIMAL), '1.00001'::numeric,
                        round(2.67505e0::numeric, 4), 'F1-A'::varchar(2), 1 AS numeric"""
        row = self.db.execute(sql, ["0.1", "0.0824", Decimal("0.00001")]).fetchone()
        exact = [Decimal(it) for it in ["0.00001", "1.00001", "2.6751"]]
        self.assertEqual(row, (True, 8240, *exact, "F1", 1))
        with self.assertRaisesRegex(psycopg.Error, "array cannot be a parameter"):
            self.db.execute("SELECT 'a' = ANY(%s::text[])", [["a", "b"]])

    def test_a_numeric_has_the_places_that_postgresql_gives_it(self) -> None:
        rows = "(SELECT n::numeric AS n, n / 2e0 AS f FROM (VALUES (1), (20)) v (n))"
        wanted = {
            "100::numeric::text": "100",
            "'1.50'::numeric": "1.50",
            "1.5::numeric || 'x'": "1.5x",
            "numeric '1.23456'": "1.23456",
            "float '0.1' = 0.1e0": "True",
            "'abc'::char(2)": "ab",
            "(min(f) + 0.505e0)::numeric(9, 2)": "1.01",
            "max(n) > '19.6'": "True",
            "max(f)::numeric(9, 1)::numeric >= '10.04'": "False",
            "(min(f)::numeric)::text": "0.5",
            "'x' || max(f)::numeric": "x10",
            "round(max(n), 2)": "20.00",
            "percentile_cont(0.5) WITHIN GROUP (ORDER BY n)::float": "10.5",
        }
        ask = "SELECT {}, count(*) FROM " + rows
        got = {it: self.db.execute(ask.format(it)).fetchall() for it in wanted}
        self.assertEqual({it: str(row[0][0]) for it, row in got.items()}, wanted)

    def test_a_plain_numeric_loses_no_digit(self) -> None:
        rows = "(VALUES (201, 2e-12, 1e0 / 3, 1e-30, '1.000000000050')) v (n, f, g, tiny, s)"
        wanted = {
            "(f / 2)::numeric": "1e-12",
            "sum(g::numeric)": "0.333333333333333",
            "(g * 0 + 0.1e0 + 0.2e0)::numeric": "0.3",
            "s::numeric - 1": "5e-11",
            "f::numeric * n::numeric * (n * 1e0)::numeric": "8.0802e-8",
            "round(-g::numeric * g::numeric, 17)": "-0.11111111111111089",
            "round((100 * tiny)::numeric, 2)": "0",
            "(f::numeric * f::numeric)::numeric(9, 2)": "0",
            "n::numeric * n::numeric * n::numeric * n::numeric * n::numeric": "328080401001",
            "(n::numeric > '200.9999999999' AND '7'::numeric > '6.6')::int": "1",
            "extract(epoch FROM timestamp '2027-01-05 00:00:00.123456')::numeric": "1799107200.123456",
            "(epoch(timestamp '2027-01-05 00:00:00.999999') * 1000)::numeric(16, 3)": "1799107200999.999",
            "count(*) FILTER (WHERE tiny::numeric < 0.5)": "1",
            "floor((epoch(timestamp '2027-01-05 00:04:59.999999') / 300)::numeric)": "5997024",
            "round(n::numeric / 200, 2)": "1.01",
            "trunc((n * 0 + 20.9e0)::numeric / (n * 0 + 0.2e0)::numeric, 2)": "104.5",
            "trunc((n + 234)::numeric / 100, 2)": "4.35",
            "(array[f, 2]::numeric[])[1]": "2e-12",
            "(array[1.23456, 2]::numeric[])[1]": "1.23456",
            "(array_agg(n)::decimal[])[1]": "201",
            "array_length(array[1, 2], 1::int)": "2",
        }
        for value, due in wanted.items():
            with self.subTest(value):
                got = self.db.execute(f"SELECT {value} FROM {rows}").fetchall()
                self.assertEqual(Decimal(str(got[0][0])), Decimal(due))
        texts = {
            "tiny::numeric::text": "0." + "0" * 29 + "1",
            "s::numeric || ''": "1.000000000050",
            "max(n::numeric)::numeric(9, 1)::text": "201.0",
            "concat(round(n::numeric - 1, 2), ' kW')": "200.00 kW",
        }
        for value, due in texts.items():
            with self.subTest(value):
                got = self.db.execute(f"SELECT {value} FROM {rows}").fetchall()
                self.assertEqual(got, [(due,)])
        for value in [
            "tiny::numeric",
            "f::numeric * f::numeric",
            "g::numeric * g::numeric",
            "round(100 * tiny::numeric, 2)",
            "round(sum(tiny::numeric + f::numeric * f::numeric), 2)",
            "tiny::numeric > (tiny / 2)::numeric",
            "max(n::numeric)::text",
            "concat(n::numeric - 1, ' kW')",
            "string_agg((n::numeric * 0.5)::text, ',')",
            "coalesce(n::numeric, '0.0000000001')",
            "lag(n::numeric, 1, 0.0000000001) OVER ()",
        ]:
            with self.subTest(value), self.assertRaisesRegex(psycopg.Error, "places"):
                self.db.execute(f"SELECT {value} FROM {rows}")

    def test_a_recursive_query_adds_fractions_to_a_plain_numeric(self) -> None:
        sql = """WITH RECURSIVE t (v) AS (SELECT 0::numeric UNION ALL SELECT v + 0.4 FROM t WHERE v < 1)
                 SELECT max(v) FROM t"""
        self.assertEqual(self.db.execute(sql).fetchone(), (Decimal("1.2"),))
        grown = sql.replace("v + 0.4", "(v * 1.055 + 0.4)::numeric")
        self.assertEqual(self.db.execute(grown).fetchone(), (Decimal("1.26721"),))

    def test_an_arrays_dimension_may_be_a_parameter(self) -> None:
        sql = "SELECT array_length(array[4, 5], %s::integer)"
        self.db.pgconn.prepare(b"p", sql.replace("%s", "$1").encode())
        self.assertEqual(self.db.pgconn.describe_prepared(b"p").nfields, 1)
        self.assertEqual(self.db.execute(sql, ["1"]).fetchone(), (2,))
        with self.assertRaisesRegex(psycopg.Error, "no dimension but 1"):
            self.db.execute(sql, ["2"])

    def test_a_mean_or_quotient_of_decimals_rounds_as_a_numeric(self) -> None:
        rows = "(VALUES (1.00, 1.005e0), (1.01, 1.005e0)) v (d, f)"
        half = "round(d / 2, 1)"
        for sql, expected in [
            (f"SELECT round(avg(d), 2) FROM {rows} -- a cent", 1.01),
            (f"SELECT round(s / 2, 2) FROM (SELECT sum(d) AS s FROM {rows});", 1.01),
            (f"SELECT (SELECT round(round(avg(d), 3), 2) FROM {rows})", 1.01),
            (f"SELECT round(avg(f), 2) FROM {rows}", 1.01),
            (f"SELECT round(avg(d) FILTER (WHERE f > 0), 2) FROM {rows}", 1.01),
            (f"SELECT round(sum(d) / count(f), 2) FROM {rows}", 1.01),
            (f"SELECT round(avg(d + 567) - min(d + 567), 2) FROM {rows}", 0.01),
            (f"SELECT round(100 * (avg(d) - 1)) FROM {rows}", 1.0),
            (f"SELECT floor(1000 * avg(d)) FROM {rows}", 1005.0),
            (f"SELECT avg((100 * d)::int)::int FROM {rows}", 101),
            (f"SELECT round(avg(d) OVER () - 1, 2) FROM {rows} LIMIT 1", 0.01),
            (f"SELECT round(avg(d) - 1, 2), grouping(f) FROM {rows} GROUP BY f", 0.01),
            (f"SELECT 1.01 IN (SELECT round(avg(d), 2) FROM {rows})", True),
            (f"SELECT grouping({half}) FROM {rows} GROUP BY {half}", 0),
        ]:
            [(got, *_)] = self.db.execute(sql).fetchall()
            self.assertEqual((got, type(got)), (expected, type(expected)), sql)

    def test_a_mean_or_quotient_of_decimals_compares_as_a_numeric(self) -> None:
        rows = "(SELECT value * 0.01 AS d FROM generate_series(1, 1000)) v"
        both = f"(SELECT d / 10 AS q FROM {rows} UNION ALL SELECT 3 * d / 30 FROM {rows}) w"
        for sql in [
            f"SELECT count(*) FROM {rows} WHERE d / 10 = d * 0.1",
            f"SELECT count(*) FROM {rows} WHERE d / 10 BETWEEN d * 0.1 AND d * 0.1",
            f"SELECT count(*) FROM {rows} WHERE d / 10 IN (d * 0.1, 7)",
            f"SELECT count(*) FROM {rows} WHERE d * 0.1 IN (SELECT d / 10 FROM {rows})",
            f"SELECT count(CASE d * 0.1 WHEN d / 10 THEN 1 END) FROM {rows}",
            f"SELECT count(*) FROM (SELECT d FROM {rows} GROUP BY d HAVING avg(d + 1) - 1 = d) g",
            f"SELECT count(DISTINCT q) FROM {both}",
            f"SELECT count(*) FROM (SELECT q FROM {both} GROUP BY q) g",
            f"SELECT count(*) FROM (SELECT DISTINCT q FROM {both}) g",
            f"SELECT max(n) FROM (SELECT dense_rank() OVER (ORDER BY q) AS n FROM {both}) g",
        ]:
            with self.subTest(sql):
                self.assertEqual(self.db.execute(sql).fetchone(), (1000,))

    def test_a_stored_mean_is_rounded_and_compared_exactly_or_not_at_all(self) -> None:
        pairs = """(SELECT value AS k, value * 0.01 AS d FROM generate_series(1, 1000)) v,
            (VALUES (0.00), (0.01)) w (e)"""
        means = f"""SELECT k, avg(d + e) AS a, min(d) AS l, min(d) / 10 AS q, avg(d + e)::double AS f,
            avg(d + e) - min(d) AS gap FROM (SELECT count(*) FROM r) r, {pairs} GROUP BY k"""
        again = "SELECT k, a, l, q, f, gap FROM results.means"
        for name, sql in [("means", means), ("again", again)]:
            (ROOT / "m.sql").write_text(sql)
            xorcast(f"schedule set --name {name} --sql m.sql --from 2027-01-05T10:00Z")
            self.addCleanup(xorcast, f"schedule remove --name {name}")
            xorcast(
                f"schedule result --name {name} --window 2027-01-05T10:00Z --wait 60 --output m.csv"
            )
        window = "window_start = '2027-01-05 10:00'"
        for table in ["results.means", "results.again"]:
            count = f"SELECT count(*) FROM {table} m WHERE {window} AND "
            for test in [
                "round(a, 2)::numeric(9, 2) = l + 0.01",
                "round(a * 100) = k + 1",
                "(a * 100)::int = k + 1",
                "floor(a * 1000) = 10 * k + 5",
                "q = l * 0.1",
                "q BETWEEN l / 10 AND l * 0.1",
                f"a <= (SELECT max(a) FROM {table} WHERE {window})",
                "round((a - l)::numeric(38, 9), 2) = 0.01",
                "round(a::numeric(38, 9) - l, 2) = 0.01",
                "round(gap::numeric(38, 9), 2) = 0.01",
                "(a - l)::float > 0 AND f - l > 0",
            ]:
                with self.subTest(count + test):
                    self.assertEqual(self.db.execute(count + test).fetchone(), (1000,))
            for value in [
                "round(a - l, 2)",
                "round(gap, 2)",
                "round((a - l)::numeric, 2)",
                "(a - l)::numeric(9, 2)",
                "(100 * (a - l))::int",
                "a - l = 0.005",
                "round(avg(a) OVER (), 2)",
                "(SELECT round(a - l, 2))",
            ]:
                sql = f"SELECT {value} FROM {table} WHERE {window}"
                with (
                    self.subTest(sql),
                    self.assertRaisesRegex(psycopg.Error, r"numeric\(38, 9\)"),
                ):
                    self.db.execute(sql)

    def test_a_tiny_numeric_is_not_zero_in_a_test(self) -> None:
        sql = "SELECT f::numeric > 0, (-f)::numeric < 0, f::numeric < 0.0000000000000000001, round(f::numeric, 2)"
        row = self.db.execute(f"{sql} FROM (VALUES (1e-30)) v (f)").fetchone()
        self.assertEqual(row, (True, True, True, 0))

    def test_a_session_is_told_whether_it_may_write(self) -> None:
        for role, wanted in [("admin", "read-write"), ("analyst", "read-only")]:
            connect(role, target_session_attrs=wanted).close()

    def test_set_takes_only_constants(self) -> None:
        for value, parameters in [("%s", ["a"]), ("gen_random_uuid()", None)]:
            with self.assertRaisesRegex(psycopg.Error, "no parameter"):
                self.db.execute(f"SET xorcast.request_id = {value}", parameters)

    def test_a_transaction_keeps_its_modes(self) -> None:
        for change in ["RESET ALL", "SET default_transaction_read_only = off"]:
            self.db.execute("SET default_transaction_read_only = on")
            self.db.execute(f"BEGIN; {change}")
            self.assertRaises(
                errors.ReadOnlySqlTransaction, self.db.execute, self.INSERT
            )
            self.db.execute("ROLLBACK")
        self.db.execute("RESET default_transaction_read_only")
        self.db.execute(self.INSERT)
        with self.assertRaises(errors.ActiveSqlTransaction):
            self.db.execute(
                "BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"
            )

    def test_a_repeatable_read_notices_a_new_key(self) -> None:
        self.db.execute(self.INSERT)
        self.db.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {self.SUM}")
        self.alter("ADD PRIMARY KEY (ts)")
        self.assertRaises(errors.SerializationFailure, self.db.execute, self.SUM)
        self.db.execute("ROLLBACK")

    def alter(self, change: str) -> None:
        command = [PROGRAM, "table", "alter", "--cluster", "c", "--sql"]
        subprocess.check_output([*command, f"ALTER TABLE w {change}"], cwd=ROOT)

    def test_a_request_counts_once_however_it_is_repeated(self) -> None:
        rows = b"2027-01-05 10:00:00.000000,1\n" * 60_000
        for piece in [8192, 100_000, 65_536]:
            with self.db.transaction():
                self.db.execute("SET xorcast.request_id = 'a'")
                with self.db.cursor().copy("COPY w (ts, kw) FROM STDIN CSV") as copy:
                    for at in range(0, len(rows), piece):
                        copy.write(rows[at : at + piece])
                self.db.execute("RESET xorcast.request_id")
            self.alter(f"ADD COLUMN c{piece} DOUBLE")
        self.assertEqual(self.db.execute(self.SUM).fetchone(), (60_000,))

    def test_a_long_request_is_known_in_other_pieces(self) -> None:
        self.alter("ADD COLUMN note VARCHAR")
        rows = b"2027-01-05 10:00:00,1,%b\n" % (b"x" * 1000) * 140_000
        self.db.execute("SET xorcast.request_id = 'long'")
        for piece in [131_000, 100_000]:
            with self.db.cursor().copy("COPY w FROM STDIN CSV") as copy:
                for at in range(0, len(rows), piece):
                    copy.write(rows[at : at + piece])
        self.assertEqual(self.db.execute(self.SUM).fetchone(), (140_000,))

    def copy_out_and_in(self, query: str) -> None:
        with self.db.cursor().copy(f"COPY ({query}) TO STDOUT CSV") as copy:
            data = b"".join(copy)
        with self.db.cursor().copy("COPY w FROM STDIN CSV") as copy:
            copy.write(data)

    def test_a_programs_own_times_need_the_setting_as_parameters(self) -> None:
        self.alter("SET (interval_end_seconds = 900)")
        with self.assertRaisesRegex(psycopg.Error, "SET xorcast.values"):
            self.db.execute("INSERT INTO w VALUES (%s, 1)", [TEN])

    def copy_row(self, row: tuple[object, ...]) -> None:
        with self.db.cursor().copy("COPY w FROM STDIN") as copy:
            copy.write_row(row)

    def test_a_time_that_would_move_needs_the_setting_in_any_spelling(self) -> None:
        for options in ["time_zone = 'Europe/Paris'", "interval_end_seconds = 900"]:
            self.alter(f"SET ({options})")
            for ts in ["2027-01-05 11:00:00", "2027-01-05T11:00"]:
                with self.assertRaisesRegex(psycopg.Error, "SET xorcast.values"):
                    self.db.execute(f"INSERT INTO w VALUES ('{ts}', 1)")
                with self.assertRaisesRegex(psycopg.Error, "SET xorcast.values"):
                    self.copy_out_and_in(f"SELECT '{ts}', 1")

    def test_a_copy_of_text_takes_times_in_the_tables_own_format(self) -> None:
        options = "time_zone = 'Europe/Paris', timestamp_format = '%d.%m.%Y %H:%M'"
        self.alter(f"SET ({options})")
        with self.assertRaisesRegex(psycopg.Error, "SET xorcast.values"):
            self.copy_row(("05.01.2027 11:00", 1))
        self.db.execute("SET xorcast.values = as_in_files")
        self.copy_row(("05.01.2027 11:00", 1))
        stored = self.db.execute(f"SELECT count(*) FROM w WHERE {WINDOW}")
        self.assertEqual(stored.fetchone(), (1,))

    def test_a_copy_with_offsets_is_known_for_a_querys(self) -> None:
        for options in [
            "decimal_mark = ',', thousands_mark = '.'",
            "interval_end_seconds = 900",
        ]:
            self.alter(f"SET ({options})")
            kw = "1.500" if "mark" in options else "1"
            with self.assertRaisesRegex(psycopg.Error, "SET xorcast.values"):
                self.copy_out_and_in(f"SELECT TIMESTAMPTZ '2027-01-05 10:07Z', {kw}")

    def test_a_querys_point_is_read_where_files_have_decimal_commas(self) -> None:
        self.alter("SET (decimal_mark = ',')")
        self.db.execute("SET xorcast.values = as_in_queries")
        self.copy_out_and_in("SELECT TIMESTAMP '2027-01-05 10:00', 1.500")
        self.assertEqual(self.db.execute(self.SUM).fetchone(), (1.5,))

    def test_a_time_that_was_read_is_not_moved_when_it_is_sent_back(self) -> None:
        read = "SELECT ts, kw FROM w WHERE ts > '2027-01-05' AND ts < '2027-01-06'"
        insert, row = "INSERT INTO w VALUES (%s, %s)", (TEN.replace(tzinfo=None), 1)
        ways: list[Callable[[], object]] = [
            lambda: self.db.execute(insert, row),
            lambda: self.db.execute(insert, [str(it) for it in row]),
            lambda: psycopg.ClientCursor(self.db).execute(insert, row),
            lambda: self.copy_out_and_in(read),
            lambda: self.copy_row(row),
        ]
        self.alter("ADD PRIMARY KEY (ts)")
        for options, in_a_file in [
            ("time_zone = 'Europe/Paris', repeated_hour = 'in_order'", "11:00"),
            ("interval_end_seconds = 900", "11:15"),
        ]:
            self.alter(f"SET ({options})")
            self.db.execute("SET xorcast.values = as_in_files")
            self.db.execute(self.INSERT.replace("10:00", in_a_file))
            self.db.execute("RESET xorcast.values")
            for way in ways:
                self.assertRaisesRegex(psycopg.Error, "SET xorcast.values", way)
                self.db.execute("SET xorcast.values = as_in_queries")
                way()
                self.db.execute("RESET xorcast.values")
            self.db.execute("SET xorcast.values = as_in_files")
            self.db.execute(insert, [f"2027-01-05 {in_a_file}", 1])
            self.copy_row((f"2027-01-05 {in_a_file}", 1))
            self.db.execute("RESET xorcast.values")
            if "time_zone" in options:
                self.db.execute(insert, [TEN, 1])
            self.assertEqual(self.db.execute(read).fetchall(), [row])

    def test_a_point_that_was_read_does_not_come_back_as_thousands(self) -> None:
        self.alter("SET (decimal_mark = ',', thousands_mark = '.')")
        read = "SELECT TIMESTAMP '2027-01-05 10:00', 1.500"
        with self.assertRaisesRegex(psycopg.Error, "SET xorcast.values"):
            self.copy_out_and_in(read)
        with self.assertRaisesRegex(psycopg.Error, "SET xorcast.values"):
            self.copy_out_and_in("SELECT '2027-01-05 10:00', 1.500")
        self.db.execute("SET xorcast.values = as_in_queries")
        self.copy_out_and_in(read)
        self.assertEqual(self.db.execute(self.SUM).fetchone(), (1.5,))

    def test_a_transaction_does_not_outlive_its_table(self) -> None:
        self.db.execute(f"BEGIN; {self.INSERT}")
        xorcast("table drop --table w")
        with (ROOT / "w.sql").open("a") as schema:
            schema.write(" WITH (time_zone = 'Asia/Tokyo')")
        xorcast("table create --schema w.sql")
        self.assertRaises(errors.SerializationFailure, self.db.execute, "COMMIT")

    async def test_settings_at_login_hold(self) -> None:
        settings = {"default_transaction_read_only": "on"}
        db = await asyncpg.connect(**address("admin"), server_settings=settings)
        self.addAsyncCleanup(db.close)
        with self.assertRaises(asyncpg.ReadOnlySQLTransactionError):
            await db.execute(self.INSERT)

    async def test_a_binary_fraction_that_its_column_holds_stays_whole(self) -> None:
        db, value = await asyncpg.connect(**address("admin")), Decimal(12345 + 2**-16)
        self.addAsyncCleanup(db.close)
        await db.execute(self.INSERT.replace(" 1)", " $1)"), value)
        self.assertEqual(await db.fetchval(f"{self.SUM} AND kw = $1", value), value)

    def test_short_parameters_cannot_grow_without_bound(self) -> None:
        huge, count = bytes.fromhex("0001 0112 0000 044c 0001"), 1000
        answer = self.db.pgconn.exec_params(
            b"SELECT 1", [huge] * count, [1700] * count, [1] * count
        )
        self.assertIn(b"has over", answer.error_message)

    def test_a_query_sees_a_transaction_whole_or_not_at_all(self) -> None:
        def write() -> None:
            for count in range(1, 100):
                new = TEN - dt.timedelta(minutes=15 * count)
                self.db.execute(f"{self.INSERT}, (%s, -1)", [new])

        def read(_: int) -> set[Any]:
            sql = "SELECT coalesce(sum(kw), 0) FROM w WHERE ts > '2027-01-01'"
            sums: set[Any] = set()
            with connect(dbname="provisional") as db:
                while not (sums and writing.done()):
                    sums.add(db.execute(sql).fetchone())
            return sums

        with ThreadPoolExecutor(4) as pool:
            writing = pool.submit(write)
            self.assertEqual(list(pool.map(read, range(3))), [{(0,)}] * 3)
            writing.result()


if __name__ == "__main__":
    unittest.main()
