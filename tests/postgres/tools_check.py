"""Reads a local cluster with the tools of analysts. Usage: tools_check.py PATH_TO_XORCAST

It needs PostgreSQL's server, its ODBC and JDBC drivers, and Java.
"""

import datetime as dt
import json
import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas as pd
import polars as pl
import psycopg
import pyodbc
import sqlalchemy
from psycopg import errors
from psycopg.types.numeric import Float4

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
TEN = dt.datetime.fromisoformat("2026-03-01 10:00")
ROWS = [
    ("a", TEN, Decimal("1.500"), 7),
    ("a", TEN + dt.timedelta(seconds=30), Decimal("-2.125"), -7),
    ('it\'s, "é"\t\\N\n', TEN, None, 2),
]
TOTALS = [("a", 2, Decimal("-0.625")), (ROWS[2][0], 1, None)]
READINGS = "SELECT * FROM r WHERE ts BETWEEN '2026-03-01 10:00' AND '2026-03-01 10:14' ORDER BY meter, ts"


def xorcast(words: str) -> None:
    subprocess.check_output([PROGRAM, *words.split(), "--cluster", "c"], cwd=ROOT)


def login(role: str = "analyst") -> tuple[str, str, str]:
    box = json.loads((ROOT / "c/cluster.json").read_text())["nodes"][1]
    host, port = box["postgres"].split(":")
    return host, port, (ROOT / f"c/{role}.token").read_text().strip()


def url(database: str = "provisional", role: str = "analyst") -> str:
    host, port, token = login(role)
    return f"postgresql://me:{token}@{host}:{port}/{database}"


def create(statement: str) -> None:
    (ROOT / "table.sql").write_text(statement)
    xorcast("table create --schema table.sql")


def add(table: str, rows: list[Any]) -> None:
    with (
        psycopg.connect(url(role="admin")) as db,
        db.cursor().copy(f"COPY {table} FROM STDIN") as copy,
    ):
        for row in rows:
            copy.write_row(row)


def setUpModule() -> None:
    ROOT.chmod(0o755)
    unittest.addModuleCleanup(xorcast, "cluster down")
    xorcast("cluster up --segments 1 --nodes-per-segment 3")
    create(
        "CREATE TABLE r (meter VARCHAR NOT NULL, ts TIMESTAMP NOT NULL, kw DECIMAL(9, 3), n INTEGER)"
    )
    add("r", ROWS)
    (ROOT / "s.sql").write_text(
        "SELECT meter, count(*) AS n, sum(kw) AS kw FROM r GROUP BY 1"
    )
    xorcast("schedule set --name load --sql s.sql --from 2026-03-01T10:00Z")
    xorcast(
        "schedule result --name load --window 2026-03-01T10:00Z --wait 240 --output load.csv"
    )


class Frames(unittest.TestCase):
    def test_pandas_reads_a_table_that_sqlalchemy_has_looked_at(self) -> None:
        for driver in ["psycopg", "psycopg2"]:
            engine = sqlalchemy.create_engine(url().replace(":", f"+{driver}:", 1))
            self.addCleanup(engine.dispose)
            about = sqlalchemy.inspect(engine)
            self.assertEqual(about.get_table_names(), ["r"])
            self.assertEqual(about.get_table_names("results"), ["load"])
            self.assertEqual(about.get_view_names(), [])
            self.assertFalse(about.has_table("load"))
            self.assertEqual(
                [(str(it["type"]), it["nullable"]) for it in about.get_columns("r")],
                [
                    ("TEXT", False),
                    ("TIMESTAMP", False),
                    ("NUMERIC(9, 3)", True),
                    ("INTEGER", True),
                ],
            )
            frame = pd.read_sql_table("load", engine, schema="results")
            self.assertEqual(list(frame.iloc[0])[:4], ["a", 2, -0.625, TEN])

    def test_polars_reads_by_binary_copy(self) -> None:
        by_connectorx = pl.read_database_uri(READINGS, url(), engine="connectorx")
        self.assertEqual(by_connectorx.rows(), ROWS)
        by_adbc = pl.read_database_uri(READINGS, url(), engine="adbc")
        # ADBC gives any server's decimals as text.
        self.assertEqual(
            [(*it[:2], it[2] and Decimal(it[2]), it[3]) for it in by_adbc.rows()], ROWS
        )


class Drivers(unittest.TestCase):
    def test_odbc(self) -> None:
        words = "Driver=PostgreSQL Unicode;Server={};Port={};Database=provisional;Uid=me;Pwd={}"
        db = pyodbc.connect(words.format(*login()))
        self.addCleanup(db.close)
        cursor = db.cursor()
        self.assertEqual(
            [it[1:3] for it in cursor.tables()],
            [("latest", "load"), ("public", "r"), ("results", "load")],
        )
        columns = [
            (it.column_name, it.type_name, it.column_size, it.decimal_digits)
            for it in cursor.columns("r")
        ]
        self.assertEqual((len(columns), columns[2]), (4, ("kw", "numeric", 9, 3)))
        for call in [cursor.primaryKeys, cursor.statistics, cursor.foreignKeys]:
            self.assertEqual(call("r").fetchall(), [])
        self.assertEqual([tuple(it) for it in cursor.execute(READINGS)], ROWS)
        cursor.execute(
            "SELECT meter, n, kw FROM results.load WHERE n > ? AND window_start = ?",
            1,
            TEN,
        )
        self.assertEqual([tuple(it) for it in cursor], TOTALS[:1])

    def test_jdbc(self) -> None:
        host, port, token = login()
        program = [
            "java",
            "-cp",
            "/usr/share/java/postgresql.jar",
            str(Path(__file__).with_name("Metadata.java")),
        ]
        said = subprocess.check_output(
            [*program, f"jdbc:postgresql://{host}:{port}/xorcast", token], text=True
        )

        def of(call: str) -> list[str]:
            lines = (it.partition(" ") for it in said.splitlines())
            return [rest for first, _, rest in lines if first == call]

        self.assertEqual(of("session"), ["public 2 true"])
        self.assertEqual(
            of("table"), ["latest load TABLE", "public r TABLE", "results load TABLE"]
        )
        self.assertEqual(of("column")[2:], ["kw numeric 9 3 YES", "n int4 10 0 YES"])
        self.assertEqual(of("key") + of("index") + of("import") + of("function"), [])
        self.assertIn("results", of("schema"))
        self.assertIn("int8", of("type"))
        self.assertEqual(of("shape"), ["numeric 9 3"])
        self.assertCountEqual(of("row"), ["1.500", "-2.125", "null"])


class Writers(unittest.TestCase):
    def setUp(self) -> None:
        create("CREATE TABLE w (ts TIMESTAMP, id BIGINT, day DATE, kw DOUBLE)")
        self.addCleanup(xorcast, "table drop --table w")

    def ids(self) -> list[int]:
        with psycopg.connect(url()) as db:
            rows = db.execute("SELECT id FROM w WHERE ts = %s ORDER BY 1", [TEN])
            return [it for (it,) in rows]

    def test_odbc_keeps_the_rows_before_a_statement_that_fails(self) -> None:
        words = "Driver=PostgreSQL Unicode;Server={};Port={};Database=x;Uid=me;Pwd={}"
        db = pyodbc.connect(words.format(*login("admin")))
        self.addCleanup(db.close)
        insert = f"INSERT INTO w (ts, id) VALUES ('{TEN}', {{}})"
        failing = [
            insert.format("'n/a'"),
            "SELECT nothing FROM w",
            "UPDATE w SET id = 1",
            "SELECT 'never closed",
            f"SELECT '{'x' * 300_000}'",
        ]
        for number, statement in enumerate(failing):
            db.execute(insert.format(number))
            self.assertRaises(pyodbc.Error, db.execute, statement)
        db.commit()
        self.assertEqual(self.ids(), list(range(len(failing))))

    def test_jdbc_repeats_an_insert_that_it_has_had_described(self) -> None:
        host, port, token = login("admin")
        source = str(Path(__file__).with_name("Insert.java"))
        subprocess.check_call(
            ["java", "-cp", "/usr/share/java/postgresql.jar", source]
            + [f"jdbc:postgresql://{host}:{port}/xorcast", token]
        )
        self.assertEqual(self.ids(), list(range(8)))

    def test_a_float_that_has_lost_digits_is_no_id(self) -> None:
        with psycopg.connect(url(role="admin"), autocommit=True) as db:
            for place in ["%b", "%t"]:
                insert = f"INSERT INTO w (ts, id, kw) VALUES (%s, {place}, {place})"
                for lost in [871687120052440179.0, -(2.0**53), Float4(2**24)]:
                    with self.assertRaisesRegex(psycopg.Error, "digits"):
                        db.execute(insert, [TEN, lost, 1.0])
                db.execute(insert, [TEN, 2.0**53 - 1, 1e20])
        self.assertEqual(self.ids(), [2**53 - 1] * 2)

    def test_sql_that_is_not_utf8_is_refused(self) -> None:
        with psycopg.connect(url(), autocommit=True) as db:
            for is_prepared in [False, True]:
                with self.assertRaisesRegex(psycopg.Error, "not UTF-8"):
                    db.execute("SELECT 'Mühle'".encode("latin1"), prepare=is_prepared)
                row = db.execute("SELECT 'ü\ufffd'", prepare=is_prepared).fetchone()
                self.assertEqual(row, ("ü\ufffd",))

    def test_copy_has_the_guards_of_a_file(self) -> None:
        whole = f"{TEN},1,,1250\n" * 6
        with psycopg.connect(url(role="admin"), autocommit=True) as db:
            for data, problem in [
                (whole[:-3], "cut short"),
                (whole.replace("1,,", '1,",'), "look like rows"),
                (whole.replace("1,,", '1,2",'), "quote"),
            ]:
                with (
                    self.assertRaisesRegex(psycopg.Error, problem),
                    db.cursor().copy("COPY w FROM STDIN CSV") as copy,
                ):
                    copy.write(data)


class Sessions(unittest.TestCase):
    def setUp(self) -> None:
        self.db = self.enterContext(psycopg.connect(url(), autocommit=True))

    def test_the_search_path_finds_results(self) -> None:
        self.db.execute("SET search_path TO results, public")
        self.assertEqual(
            self.db.execute("SELECT meter, n, kw FROM load").fetchall(), TOTALS
        )
        self.assertEqual(self.db.execute(READINGS).fetchall(), ROWS)
        self.db.execute("DISCARD ALL")
        self.assertRaisesRegex(
            psycopg.Error, "no table", self.db.execute, "SELECT * FROM load"
        )

    def test_supersets_bounds_choose_the_windows(self) -> None:
        sql = """SELECT n FROM r WHERE ts < TO_DATE('2026-03-02', 'YYYY-MM-DD')
            AND ts >= TO_TIMESTAMP('2026-03-01 10:00:00.000001', 'YYYY-MM-DD HH24:MI:SS.US')"""
        self.assertEqual(self.db.execute(sql).fetchall(), [(-7,)])

    def test_discard_all_frees_prepared_statements(self) -> None:
        for index in range(40):
            made = self.db.pgconn.prepare(
                b"s%d" % index, b"SELECT 1 --" + b"x" * 50_000
            )
            self.assertEqual(made.error_message, b"")
            self.db.execute("DISCARD ALL", prepare=False)

    def test_named_cursors_go_forwards_and_are_bounded(self) -> None:
        with self.db.transaction(), self.db.cursor("Mine") as cursor:
            cursor.execute(READINGS)
            self.assertEqual(
                [cursor.fetchmany(2), cursor.fetchall(), cursor.fetchall()],
                [ROWS[:2], ROWS[2:], []],
            )
        self.assertRaises(errors.InvalidCursorName, self.db.execute, 'FETCH "Mine"')
        self.assertRaises(
            errors.FeatureNotSupported, self.db.execute, "FETCH PRIOR FROM c"
        )
        with self.assertRaises(errors.ProgramLimitExceeded), self.db.transaction():
            for index in range(17):
                self.db.execute(f"DECLARE c{index} CURSOR FOR SELECT 1")

    def test_a_repeatable_read_fails_rather_than_see_two_states(self) -> None:
        create("CREATE TABLE growing (ts TIMESTAMP, n INTEGER)")
        count = "SELECT count(*) FROM growing WHERE ts < '2026-04-01'"
        # First a window that it has not read, and then one that it has.
        for rows in range(2):
            self.db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            self.assertEqual(self.db.execute(count).fetchall(), [(rows,)])
            self.assertEqual(self.db.execute(READINGS).fetchall(), ROWS)
            add("growing", [(TEN, rows)])
            self.assertRaises(errors.SerializationFailure, self.db.execute, READINGS)
            self.db.execute("ROLLBACK")
        self.assertEqual(self.db.execute(count).fetchall(), [(2,)])


class BesidePostgresql(unittest.TestCase):
    """It has the same rows in a table of its own, and so says what is right."""

    own: psycopg.Connection[Any]

    @classmethod
    def setUpClass(cls) -> None:
        data, user = ROOT / "pg", "postgres" if os.geteuid() == 0 else None
        data.mkdir(mode=0o700)
        shutil.chown(data, user or os.geteuid())

        def control(*words: str) -> None:
            program = max(Path("/usr/lib/postgresql").glob("*/bin/pg_ctl"))
            subprocess.check_output(
                [program, "-D", data, "-l", "log", *words], user=user, cwd=data
            )

        control("init", "-o", "-U me -A trust -E UTF8 --no-sync --no-locale")
        control("start", "-o", f"-F -h '' -k {data}")
        cls.addClassCleanup(control, "stop", "-m", "immediate")
        cls.own = cls.enterClassContext(
            psycopg.connect(
                host=str(data), user="me", dbname="postgres", autocommit=True
            )
        )
        host, port, token = login()
        cls.own.execute(f"""
            CREATE EXTENSION postgres_fdw;
            CREATE SERVER grid FOREIGN DATA WRAPPER postgres_fdw
              OPTIONS (host '{host}', port '{port}', options '-c xorcast.to=2026-03-01T10:15Z', fetch_size '2');
            CREATE USER MAPPING FOR me SERVER grid OPTIONS (password '{token}');
            CREATE SCHEMA grid;
            IMPORT FOREIGN SCHEMA public FROM SERVER grid INTO grid;
            IMPORT FOREIGN SCHEMA results FROM SERVER grid INTO grid;
            CREATE TABLE r (LIKE grid.r)""")
        cls.own.cursor().executemany("INSERT INTO r VALUES (%s, %s, %s, %s)", ROWS)

    def test_postgres_fdw_gets_postgresqls_answers(self) -> None:
        self.assertEqual(
            self.own.execute("SELECT meter, n, kw FROM grid.load").fetchall(), TOTALS
        )
        for sql in [
            "SELECT * FROM {0} ORDER BY meter, ts",
            "SELECT kw FROM {0} ORDER BY kw DESC LIMIT 2",
            "SELECT count(*) FROM {0} WHERE ts > '2026-03-01 10:00:10' AND meter = 'a'",
            "SELECT count(*) FROM {0} WHERE kw >= 1.5004 OR kw IN (1.5001, -2.125)",
            "SELECT count(*) FROM {0} WHERE kw < 2 AND meter IN ('a', 'b,\"') AND n NOT IN (7, 8)",
            "SELECT count(*) FROM {0} WHERE meter LIKE 'it''s%' OR n % 4 = -3",
            "SELECT meter, sum(kw * n), sum(n), max(ts), count(DISTINCT n) FROM {0} GROUP BY 1 ORDER BY 1",
            "SELECT count(*) FROM {0} WHERE meter::varchar(2) = 'it'",
            "SELECT count(*) FROM {0} WHERE (kw + 0.1)::real <> kw + 0.1",
            "SELECT count(*) FROM {0} WHERE meter <> ALL ('{{}}'::text[]) OR n = ANY ('{{}}'::int[])",
            "SELECT a.n, b.n FROM {0} a LEFT JOIN {0} b ON a.n = -b.n ORDER BY 1",
            "SELECT (SELECT count(*) FROM {0} WHERE kw > v) FROM (VALUES (1.4996), (1.5)) t(v)",
        ]:
            with self.subTest(sql):
                own, ours = (
                    self.own.execute(sql.format(it)).fetchall()
                    for it in ["r", "grid.r"]
                )
                self.assertEqual(ours, own)

    def test_postgres_fdw_is_refused_what_means_something_else_here(self) -> None:
        sql = "SELECT n FROM {} WHERE n / 2 = 3"
        self.assertRaisesRegex(
            errors.FeatureNotSupported,
            "OFFSET 0",
            self.own.execute,
            sql.format("grid.r"),
        )
        self.assertEqual(
            self.own.execute(
                sql.format("(SELECT * FROM grid.r OFFSET 0) t")
            ).fetchall(),
            [(7,)],
        )

    def test_copy_gives_postgresqls_bytes(self) -> None:
        def copied(db: psycopg.Connection[Any], sql: str) -> tuple[bytes, int]:
            with (cursor := db.cursor()).copy(sql) as copy:
                content = b"".join(copy)
            return content, cursor.rowcount

        ours = self.enterContext(
            psycopg.connect(url("xorcast"), options="-c xorcast.to=2026-03-01T10:15Z")
        )
        for source in [
            # Ours always has six digits after a time's second.
            "(SELECT meter, ts + INTERVAL '1 microsecond' AS t, kw, n FROM r ORDER BY n)",
            "r (meter)",
            "(SELECT '' AS a, NULL::text AS b)",
            "(SELECT 1 AS a WHERE false)",
        ]:
            for options in [
                "",
                "CSV HEADER",
                "(FORMAT binary)",
                "(FORMAT csv, DELIMITER ';', NULL 'a')",
            ]:
                sql = f"COPY {source} TO STDOUT {options}"
                self.assertEqual(copied(ours, sql), copied(self.own, sql), sql)


if __name__ == "__main__":
    unittest.main()
