"""Loads files as other tools lay them out. Usage: files_check.py PATH_TO_XORCAST"""

import gzip
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
ROW = b"ts,kw\n2026-03-01 00:00:00,1\n"
COLUMNS = "ts TIMESTAMP, m VARCHAR, kw INTEGER"
WINDOW = "--window 2026-03-01T00:00Z"


def xorcast(words: str, *more: str) -> str:
    command = [PROGRAM, *words.split(), *more]
    done = subprocess.run(
        command, cwd=ROOT, capture_output=True, text=True, check=False
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


def write(name: str, content: bytes) -> None:
    (ROOT / name).parent.mkdir(parents=True, exist_ok=True)
    (ROOT / name).write_bytes(content)


def meters(table: str) -> list[str]:
    """It fails unless the window is final."""
    query = f"SELECT m FROM {table} ORDER BY m"
    return xorcast(f"sql --cluster c {WINDOW}", query).split()[1:]


class Folders(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.addClassCleanup(xorcast, "cluster down --cluster c")
        xorcast("cluster up --cluster c --segments 3 --nodes-per-segment 3 -s 1")

    def check_each_folder_counts_once(self, table: str, key: str, file: bytes) -> None:
        write("t.sql", f"CREATE TABLE {table} ({COLUMNS}{key})".encode())
        xorcast("table create --cluster c --schema t.sql")
        for meter in "AB":
            write(f"{table}/m={meter}/x", file)
        target = f"--cluster c --table {table}"
        self.assertIn("2 rows of 2 files loaded", xorcast(f"load {target} {table}"))
        self.assertEqual(meters(table), ["A", "B"])
        write(f"{table}/m=A/copy", file)
        for again in [table, f"{table}/m=A", f"{table}/m=B/x"]:
            self.assertIn("loaded before", xorcast(f"load {target} {again}"))
        self.assertEqual(meters(table), ["A", "B"])
        xorcast(f"table withdraw {target} {WINDOW} --source @load --file m=A/x")
        xorcast(f"table declare-lost {target} --source @load")
        self.assertEqual(meters(table), ["B"])

    def test_equal_files_of_two_folders(self) -> None:
        self.check_each_folder_counts_once("plain", "", ROW)

    def test_equal_compressed_files_of_two_folders(self) -> None:
        self.check_each_folder_counts_once("packed", "", gzip.compress(ROW))

    def test_equal_files_of_two_folders_with_a_key(self) -> None:
        self.check_each_folder_counts_once("keyed", ", PRIMARY KEY (m, ts)", ROW)

    def test_a_column_that_is_added_for_a_folder_hides_no_packed_copy(self) -> None:
        write("t.sql", b"CREATE TABLE added (ts TIMESTAMP, kw INTEGER)")
        xorcast("table create --cluster c --schema t.sql")
        target = "--cluster c --table added"
        write("before/m=A/x", ROW)
        xorcast(f"load {target} before")
        xorcast(
            "table alter --cluster c --sql", "ALTER TABLE added ADD COLUMN m VARCHAR"
        )
        for meter in "AB":
            write(f"after/m={meter}/x.gz", gzip.compress(ROW))
        xorcast(f"load {target} after")
        with self.assertRaisesRegex(AssertionError, "same content"):
            meters("added")
        xorcast(f"table withdraw {target} {WINDOW} --source @load --file m=A/x")
        self.assertEqual(meters("added"), ["A", "B"])

    def test_a_withdrawn_file_is_owed_until_a_load_replaces_it(self) -> None:
        write("t.sql", f"CREATE TABLE owed ({COLUMNS})".encode())
        xorcast("table create --cluster c --schema t.sql")
        target = "--cluster c --table owed"
        for meter in "AB":
            write(f"owed/m={meter}/x", ROW)
        xorcast(f"load {target} owed")
        xorcast(f"table withdraw {target} {WINDOW} --source @load --file m=A/x")
        write("owed/m=A/x", ROW.replace(b",1", b",2"))
        xorcast(f"load {target} owed")
        write("q.sql", b"SELECT m FROM owed")
        for reader in [
            f"submit --cluster c {WINDOW} --job-id owed --sql q.sql --output m.csv",
            f"export {target} --from 2026-03-01T00:00Z --to 2026-03-01T00:15Z --output out",
            f"sql --cluster c {WINDOW} SELECT(m)FROM(owed)",
        ]:
            with self.assertRaisesRegex(AssertionError, "--source @load --replaces"):
                xorcast(reader)
            xorcast(f"{reader} --provisional")
        with self.assertRaisesRegex(AssertionError, 'These are owed: "m=A/x"'):
            xorcast(f"load {target} --replaces y owed")
        for _ in range(2):
            xorcast(f"load {target} --replaces m=A/x owed")
            self.assertEqual(meters("owed"), ["A", "B"])

    def test_the_command_that_a_load_prints_makes_its_gap_final(self) -> None:
        write("t.sql", f"CREATE TABLE gaps ({COLUMNS})".encode())
        xorcast("table create --cluster c --schema t.sql")
        write("q.sql", b"SELECT count(*) AS n FROM gaps")
        xorcast(
            "schedule set --cluster c --name s --sql q.sql --from 2026-03-01T00:00Z"
        )
        for hour in "02":
            write(f"gaps/{hour}", f"ts,m,kw\n2026-03-01 0{hour}:00:00,A,1\n".encode())
        load = [PROGRAM, "load", "--cluster", "c", "--table", "gaps", "gaps"]
        done = subprocess.run(
            load, cwd=ROOT, capture_output=True, text=True, check=True
        )
        answer = done.stderr.split("  xorcast ")[1]
        self.assertIn("--from 2026-03-01T00:15Z --to 2026-03-01T02:00Z", answer)
        xorcast(answer)
        result = "schedule result --cluster c --name s --output n.csv --wait 60"
        xorcast(f"{result} --window 2026-03-01T01:00Z")
        self.assertEqual((ROOT / "n.csv").read_text(), "n\n0\n")


class Infer(unittest.TestCase):
    def test_only_digits_are_a_unix_time(self) -> None:
        for cell in ["2026-03-01 00:00:00", "2026-03-01 00:00", "1772323200000000000"]:
            with self.subTest(cell):
                write("times.csv", f"ts,kw\n{cell},1\n".encode())
                statement = xorcast("table infer times.csv")
                self.assertIn("ts TIMESTAMP,", statement)
                self.assertIn("-- 2026-03-01T00:00:00Z,1", statement)
                self.assertEqual("timestamp_format" in statement, cell.isdigit())


if __name__ == "__main__":
    unittest.main()
