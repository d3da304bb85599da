"""Writes to a local cluster with the tools that senders use. Usage: senders_check.py PATH_TO_XORCAST"""

import datetime as dt
import gzip
import io
import json
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pandas as pd
import requests
from influxdb_client.client.influxdb_client import InfluxDBClient
from influxdb_client.client.write.point import Point
from influxdb_client.client.write_api import SYNCHRONOUS
from influxdb_client.rest import ApiException

PROGRAM = str(Path(sys.argv.pop(1)).resolve())
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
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
    xorcast("cluster up --segments 1 --nodes-per-segment 5")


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


if __name__ == "__main__":
    unittest.main()
