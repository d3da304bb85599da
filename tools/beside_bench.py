#!/usr/bin/env python3
"""Times the paths beside the main job on a local grid, and checks every answer against DuckDB's.

    cargo run --release -p xorcast-workload --example make -- DIR --segments 2 --nodes-per-segment 25 --rows 1.3e7 --period 60
    beside_bench.py PROGRAM DIR keys|dashboards|lookback --segments 2

Each repeat has a new grid under TMPDIR. Windows last about as long as DIR's, and the open one closes as soon as its files allow.
"""

import argparse
import csv
import hashlib
import json
import random
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import duckdb

FILES = 15
WINDOW_S_MIN = 960
"""DIR's 15 minutes fit into it, wherever it begins."""
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
KEY = "PRIMARY KEY (feeder_id, meter_id, ts)"
MERGED = """(SELECT feeder_id, max(kw) AS kw FROM (
    FROM {} QUALIFY rev = max(rev) OVER (PARTITION BY feeder_id, meter_id, ts)) GROUP BY feeder_id, meter_id, ts)"""
KEY_QUERIES = {
    "count(*)": "SELECT count(*) FROM {}",
    "ten highest peaks": "SELECT feeder_id, max(kw) FROM {} GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 10",
}
PANEL = """SELECT ts, count(*), sum(kw), max(kw) FROM readings
    WHERE feeder_id = '{}' AND ts >= '{}' GROUP BY 1 ORDER BY 1"""

Table = list[list[str]]
Figures = dict[str, list[float]]


def iso(unix_s: int, form: str = "%Y-%m-%dT%H:%M:%SZ") -> str:
    return time.strftime(form, time.gmtime(unix_s))


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def parse(text: str) -> Table:
    return list(csv.reader(text.splitlines()))[1:]


class Grid:
    def __init__(self, args: Any, db: duckdb.DuckDBPyConnection, folder: Path) -> None:
        self.args, self.db, self.folder = args, db, folder
        self.boxes = len(list((args.data / "input").iterdir()))
        size = f"--segments {args.segments} --nodes-per-segment {self.boxes // args.segments}"
        self.run(f"cluster up {size} --mbps {args.mbps}")
        self.nodes = json.loads((folder / "c/cluster.json").read_text())["nodes"]
        self.token = (folder / "c/admin.token").read_text().strip()
        self.receipts: dict[tuple[str, int, int], str] = defaultdict(str)
        self.window_s = WINDOW_S_MIN

    def run(self, words: str) -> None:
        command = [self.args.program, *words.split(), "--cluster", "c"]
        done = subprocess.run(
            command, cwd=self.folder, capture_output=True, check=False
        )
        assert done.returncode == 0, done.stderr

    def ask(self, sql: str, box: int = -1, **more: Any) -> Table:
        headers = {"Authorization": f"Bearer {self.token}"}
        headers["Content-Type"] = "application/json"
        body = json.dumps({"sql": sql, **more}).encode()
        request = urllib.request.Request(
            f"{self.nodes[box]['api']}/v1/sql", body, headers
        )
        try:
            return parse(HTTP.open(request).read().decode())
        except urllib.error.HTTPError as error:
            raise AssertionError(error.read().decode()) from error

    def expect(self, sql: str) -> Table:
        def spell(cell: Any) -> str:
            if hasattr(cell, "strftime"):
                return f"{cell:%Y-%m-%dT%H:%M:%SZ}"
            return "" if cell is None else str(cell)

        return [list(map(spell, row)) for row in self.db.execute(sql).fetchall()]

    def open_window(self, left_s: float) -> int:
        """Chooses the length by which the present window closes in about this time, and gives its start."""
        close = int(time.time() + left_s)
        lengths = range(WINDOW_S_MIN, WINDOW_S_MIN + 240)
        self.window_s = min(lengths, key=lambda it: -close % it)
        return close + -close % self.window_s - self.window_s

    def create(self, table: str, windows: list[int], has_key: bool = False) -> None:
        """DuckDB gets all the windows' rows, and the boxes their files as drafts."""
        columns = (
            (self.args.data / "schema.sql")
            .read_text()
            .partition("(")[2]
            .rpartition(")")[0]
        )
        key, version = (f", {KEY}", ", version_column = 'rev'") if has_key else ("", "")
        (self.folder / "table.sql").write_text(
            f"CREATE TABLE {table} ({columns}{key}) WITH (window_seconds = {self.window_s}{version})"
        )
        self.run("table create --schema table.sql")
        self.db.execute(f"""
            CREATE OR REPLACE VIEW {table} AS SELECT * EXCLUDE (second),
              make_timestamp((start + (60 - start % 60) % 60 + second) * 1000000) AS ts
            FROM made, unnest({windows}::BIGINT[]) AS windows(start)""")
        self.db.execute(f"""
            COPY {table} TO '{self.folder / table}' (FORMAT parquet, PARTITION_BY (start, file, box))""")

    def deliver(self, table: str, window: int, file: int) -> None:
        """The last file comes with its receipt."""
        for box, node in enumerate(self.nodes):
            spool = Path(node["spool_dir"], table)
            spool.mkdir(exist_ok=True)
            drafts = self.folder / f"{table}/start={window}/file={file}/box={box}"
            for part, draft in enumerate(drafts.glob("*")):
                name, digest = (
                    f"{window}-{file}-{part}.parquet",
                    hashlib.sha256(draft.read_bytes()),
                )
                self.receipts[table, window, box] += f"{digest.hexdigest()}  {name}\n"
                draft.rename(spool / name)
            if file == FILES - 1:
                (spool / ".draft").write_text(self.receipts[table, window, box])
                (spool / ".draft").rename(spool / f"{iso(window)}.receipt")

    def take_in(self, table: str, window: int, files: range = range(FILES)) -> None:
        for file in files:
            self.deliver(table, window, file)
            while any(
                it.is_file() for it in self.folder.glob(f"c/spool/*/{table}/**/*")
            ):
                time.sleep(0.05)

    def set_schedule(self, window: int, windows: int = 0) -> None:
        self.run(
            f"schedule set --name load --sql {self.args.data}/job.sql --from {iso(window)} --deadline 120 "
            f"--lookback {windows * self.window_s}"
        )

    def close(self, window: int) -> float:
        """The seconds from the close until a client has the schedule's result."""
        assert time.time() < window + self.window_s, (
            "the window closed too soon: give a longer --lead"
        )
        sleep_until(window + self.window_s)
        self.deliver("readings", window, FILES - 1)
        self.run(
            f"schedule result --name load --window {iso(window)} --wait 300 --output load.csv"
        )
        return time.time() - window - self.window_s

    def check_result(self) -> None:
        wanted = self.expect((self.args.data / "job.sql").read_text())
        assert parse((self.folder / "load.csv").read_text()) == wanted, "WRONG RESULT"


Start = Callable[[], Any]


def keys(start: Start, args: Any, figures: Figures) -> None:
    with start() as grid:
        window = (int(time.time()) // grid.window_s - 2) * grid.window_s
        for table in ["plain", "keyed"]:
            grid.create(table, [window], has_key=table == "keyed")
            grid.take_in(table, window)
        for turn in ["first", *["later"] * 3]:
            for label, sql in KEY_QUERIES.items():
                for table, rows in [
                    ("plain", "plain"),
                    ("keyed", MERGED.format("keyed")),
                ]:
                    wanted, began = grid.expect(sql.format(rows)), time.monotonic()
                    # Two boxes may correct one reading differently, which is a conflict.
                    answer = grid.ask(
                        sql.format(table), windows=[iso(window)], provisional=True
                    )
                    figures[f"{label}, {table}, {turn}, s"].append(
                        time.monotonic() - began
                    )
                    assert answer == wanted, f"WRONG ANSWER: {sql.format(table)}"
            time.sleep(args.lead if turn == "first" else 0)


def lookback(start: Start, args: Any, figures: Figures) -> None:
    for count in args.windows:
        with start() as grid:
            window = grid.open_window(args.lead)
            earlier = [window - back * grid.window_s for back in range(count, 0, -1)]
            grid.create("readings", [*earlier, window])
            for it in earlier:
                grid.take_in("readings", it)
            grid.set_schedule(window, count)
            grid.take_in("readings", window, range(FILES - 1))
            figures[f"lookback of {count} windows, s"].append(grid.close(window))
            grid.check_result()


def dashboards(start: Start, args: Any, figures: Figures) -> None:
    for count in args.dashboards:
        with start() as grid:
            watch(grid, count, figures)


def watch(grid: Grid, count: int, figures: Figures) -> None:
    """Each dashboard asks one box for one feeder, without a pause. Meanwhile two files come, a minute apart, and the window closes."""
    window = grid.open_window(grid.args.lead)
    grid.create("readings", [window])
    grid.set_schedule(window)
    grid.take_in("readings", window, range(FILES - 2))
    feeders = [
        it[0] for it in grid.expect("SELECT DISTINCT feeder_id FROM made ORDER BY 1")
    ]
    feeders, stop = random.sample(feeders, count), threading.Event()
    close = window + grid.window_s
    assert time.time() < close - 90, "the window closes too soon: give a longer --lead"
    sleep_until(close - 90)
    answers: list[tuple[str, float, float, Table]] = []

    def dashboard(number: int) -> None:
        sql = PANEL.format(feeders[number], iso(window, "%F %T"))
        while not stop.is_set():
            began = time.time()
            answer = grid.ask(sql, number % grid.boxes, provisional=True)
            answers.append((feeders[number], began, time.time(), answer))

    with ThreadPoolExecutor(count + 1) as pool:
        running = pool.map(dashboard, range(count))
        try:
            sleep_until(close - 60)
            grid.take_in("readings", window, range(FILES - 2, FILES - 1))
            listed = time.time()
            figures[f"close to result with {count} dashboards, s"].append(
                grid.close(window)
            )
            ended = time.time()
            sleep_until(close + 10)
        finally:
            stop.set()
        list(running)
    grid.check_result()
    for feeder in feeders:
        rows = f"SELECT file, box, ts, count(*), sum(kw), max(kw) FROM readings WHERE feeder_id = '{feeder}' GROUP BY ALL"
        grid.db.execute(
            f"CREATE OR REPLACE TABLE parts(file, box, ts, n, total, peak) AS {rows}"
        )
        totals = "SELECT ts, sum(n), sum(total), max(peak) FROM parts WHERE file < {} GROUP BY 1 ORDER BY 1"
        stages = [grid.expect(totals.format(FILES - back)) for back in [2, 1, 0]]
        for _, began, done, answer in (it for it in answers if it[0] == feeder):
            first, last = (
                (began > listed) + (began > ended),
                (done > close - 60) + (done > close),
            )
            assert is_between(stages[first], answer, stages[last]), (
                f"WRONG ANSWER for {feeder}"
            )
    if count:
        counted = [it for it in answers if it[2] < close + 10]
        figures["answers a second"].append(len(counted) / 100)
        figures["until each has its first answer, s"].append(
            max(min(it[2] for it in answers if it[0] == feeder) for feeder in feeders)
            - close
            + 90
        )
        figures["slowest answer, s"].append(max(it[2] - it[1] for it in answers))


def is_between(before: Table, answer: Table, after: Table) -> bool:
    """While files come, a time's row is known exactly only if they have none of its readings or all."""
    least, most = ({row[0]: row for row in it} for it in [before, after])

    def fits(row: list[str]) -> bool:
        bounds = [least.get(row[0], ["", "0"]), most.get(row[0], ["", "0"])]
        return row in bounds or int(bounds[0][1]) < int(row[1]) < int(bounds[1][1])

    return least.keys() <= {row[0] for row in answer} and all(map(fits, answer))


def main() -> None:
    trials = {it.__name__: it for it in [keys, dashboards, lookback]}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda it: Path(it).resolve())
    parser.add_argument("data", type=lambda it: Path(it).resolve())
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--segments", type=int, default=1)
    parser.add_argument("--mbps", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--lead", type=int, default=180, help="seconds from the first file to the close"
    )
    parser.add_argument(
        "--windows", type=int, nargs="+", default=[0, 4], help="of the lookback"
    )
    parser.add_argument("--dashboards", type=int, nargs="+", default=[0, 100])
    parser.add_argument(
        "--no-copies", action="store_true", help="keep one row of each key"
    )
    args = parser.parse_args()
    db = duckdb.connect(config={"threads": 4, "memory_limit": "8GB"})
    db.execute((args.data / "schema.sql").read_text().replace("readings", "columns"))
    types = {it[0]: it[1] for it in db.execute("DESCRIBE columns").fetchall()}
    once = "QUALIFY row_number() OVER (PARTITION BY meter_id, ts ORDER BY file, box, rev) = 1"
    db.execute(f"""
        CREATE TABLE made AS SELECT * EXCLUDE (ts, filename), epoch(ts)::BIGINT % 900 AS second,
          filename[-6:-5]::INTEGER AS file, filename[-10:-8]::INTEGER AS box
        FROM read_csv('{args.data}/input/*/*.csv', types = {types}, filename = true) {once * args.no_copies}""")

    @contextmanager
    def start() -> Iterator[Grid]:
        with tempfile.TemporaryDirectory() as folder:
            try:
                yield Grid(args, db, Path(folder))
            finally:
                down = [args.program, "cluster", "down", "--cluster", "c"]
                subprocess.run(down, cwd=folder, capture_output=True, check=False)

    figures: Figures = defaultdict(list)
    for _ in range(args.repeats):
        trials[args.trial](start, args, figures)
    print(f"{'':<48}{'runs':>6}{'least':>9}{'median':>9}{'most':>9}")
    for label, values in figures.items():
        spread = [min(values), statistics.median(values), max(values)]
        print(f"{label:<48}{len(values):>6}" + "".join(f"{it:>9.2f}" for it in spread))


if __name__ == "__main__":
    main()
