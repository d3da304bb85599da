#!/usr/bin/env python3
"""Times each way in against the spool: one client hands the same rows to one box of a local grid, as fast as it can.

The clock stops when the grid lists every row. A query then checks them. Needs psql, mosquitto and mosquitto_pub.
For rows that come as they are measured, see `xorcast bench --preset streams`.
"""

import argparse
import getpass
import json
import random
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

COLUMNS = "meter VARCHAR, ts TIMESTAMP, watts INTEGER, PRIMARY KEY (meter, ts)"
HEADER = "meter,ts,watts\n"
WINDOW_S = 900
SECONDS = 100
ROWS_PER_WRITE = 50_000
ROWS_PER_STATEMENT = 1_000
"""And for each MQTT message."""
WAIT_S_MAX = 300
START = (int(time.time()) // WINDOW_S - 2) * WINDOW_S
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Row = tuple[str, int, int]
Send = Callable[[], object]


def iso(unix_s: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_s))


def make_rows(count: int) -> Iterator[Row]:
    """The window's last seconds, and one past its close, which makes a box hand on what it holds."""
    dice = random.Random(1)
    watts = [dice.randrange(3000) for _ in range(count // SECONDS)]
    for second in range(START + WINDOW_S - SECONDS, START + WINDOW_S + 1):
        watts = [abs(it + dice.randint(-20, 20)) for it in watts]
        yield from ((f"M{meter:07}", second, it) for meter, it in enumerate(watts))


def batches(rows: list[Row], pattern: str, size: int, between: str = "") -> list[str]:
    times = {second: iso(second) for second in {row[1] for row in rows}}
    texts = [pattern.format(*row, iso=times[row[1]]) for row in rows]
    return [between.join(texts[at : at + size]) for at in range(0, len(rows), size)]


class Grid:
    """Each route makes its input ready, and gives what is to be timed."""

    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder, self.helpers = program, folder, ExitStack()

    def run(self, words: str, *more: str) -> str:
        command = [str(self.program), *words.split(), *more, "--cluster", "c"]
        done = subprocess.run(
            command, cwd=self.folder, capture_output=True, text=True, check=False
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

    def box(self) -> Any:
        return json.loads((self.folder / "c/cluster.json").read_text())["nodes"][0]

    def token(self) -> str:
        return (self.folder / "c/admin.token").read_text().strip()

    def ask(self, path: str, body: bytes | None = None, kind: str = "text/csv") -> Any:
        headers = {"Authorization": f"Bearer {self.token()}", "Content-Type": kind}
        request = urllib.request.Request(self.box()["api"] + path, body, headers)
        return json.loads(HTTP.open(request).read() or "null")

    def file(self, rows: list[Row]) -> Path:
        path = self.folder / "rows.csv"
        path.write_text(HEADER + batches(rows, "{0},{iso},{2}\n", len(rows))[0])
        return path

    def spool(self, table: str, rows: list[Row]) -> Send:
        folder = Path(self.box()["spool_dir"], table)
        folder.mkdir(exist_ok=True)
        wait_for(lambda: self.run(f"table feeds --table {table}"))
        return partial(self.file(rows).rename, folder / "rows.csv")

    def load(self, table: str, rows: list[Row]) -> Send:
        return partial(self.run, f"load --table {table} {self.file(rows).name}")

    def writes(self, path: str, bodies: list[str], kind: str = "text/csv") -> Send:
        return lambda: [self.ask(path, body.encode(), kind) for body in bodies]

    def csv(self, table: str, rows: list[Row], ack: str = "grid") -> Send:
        bodies = batches(rows, "{0},{iso},{2}\n", ROWS_PER_WRITE)
        path = f"/v1/write?table={table}&ack={ack}"
        return self.writes(path, [HEADER + it for it in bodies])

    def objects(self, table: str, rows: list[Row]) -> Send:
        line = '{{"meter":"{0}","ts":"{iso}","watts":{2}}}\n'
        bodies = batches(rows, line, ROWS_PER_WRITE)
        return self.writes(f"/v1/write?table={table}", bodies, "application/x-ndjson")

    def lines(self, table: str, rows: list[Row]) -> Send:
        bodies = batches(rows, table + ",meter={0} watts={2}i {1}\n", ROWS_PER_WRITE)
        return self.writes("/api/v2/write?bucket=north&precision=s", bodies)

    def psql(self, script: str) -> Send:
        (self.folder / "script.sql").write_text(script)
        url = f"postgresql://north:{self.token()}@{self.box()['postgres']}"
        command = ["psql", url, "-Xq1", "-v", "ON_ERROR_STOP=1", "-f", "script.sql"]
        return partial(subprocess.run, command, cwd=self.folder, check=True)

    def copy(self, table: str, rows: list[Row]) -> Send:
        return self.psql(rf"\copy {table} FROM {self.file(rows).name} CSV HEADER")

    def insert(self, table: str, rows: list[Row]) -> Send:
        values = batches(rows, "('{0}','{iso}',{2})", ROWS_PER_STATEMENT, ",")
        return self.psql("".join(f"INSERT INTO {table} VALUES {it};" for it in values))

    def start(self, *command: str) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            command, cwd=self.folder, stderr=subprocess.PIPE, text=True
        )
        self.helpers.enter_context(process)
        self.helpers.callback(process.kill)
        return process

    def mqtt(self, table: str, rows: list[Row]) -> Send:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        (self.folder / "broker.conf").write_text(
            f"listener {port} 127.0.0.1\nallow_anonymous true\nuser {getpass.getuser()}\nmax_queued_messages 0\n"
        )
        self.start(
            shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", "broker.conf"
        )
        words = (
            f"collect --mqtt mqtt://127.0.0.1:{port} --topic t --table {table} --spool"
        )
        log = self.start(
            str(self.program), *words.split(), self.box()["spool_dir"]
        ).stderr
        assert log and any("collecting" in line for line in log)
        # A box looks for new collectors once a second.
        time.sleep(1)
        item = '{{"meter":"{0}","ts":"{iso}","watts":{2}}}'
        arrays = batches(rows, item, ROWS_PER_STATEMENT, ",")
        messages = "".join(f"[{it}]\n" for it in arrays).encode()
        command = f"mosquitto_pub -h 127.0.0.1 -p {port} -q 1 -t t -l".split()
        return partial(subprocess.run, command, input=messages, check=True)


ROUTES: dict[str, Callable[[Grid, str, list[Row]], Send]] = {
    "spool": Grid.spool,
    "load": Grid.load,
    "csv": Grid.csv,
    "csv_ack_box": partial(Grid.csv, ack="box"),
    "json": Grid.objects,
    "lines": Grid.lines,
    "copy": Grid.copy,
    "insert": Grid.insert,
    "mqtt": Grid.mqtt,
}


def wait_for(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_S_MAX
    while not holds():
        assert time.monotonic() < deadline, "it took too long"
        time.sleep(0.005)


def measure(grid: Grid, route: str, table: str, rows: list[Row]) -> float:
    (grid.folder / "table.sql").write_text(
        f"CREATE TABLE {table} ({COLUMNS}) WITH (lateness_seconds = 0)"
    )
    grid.run("table create --schema table.sql")
    watts = [it for _, second, it in rows if second < START + WINDOW_S]

    def is_listed() -> bool:
        windows = grid.ask(f"/v1/windows?table={table}")
        return any(it["input"]["rows"] >= len(watts) for it in windows)

    with grid.helpers:
        send = ROUTES[route](grid, table, rows)
        began = time.monotonic()
        send()
        wait_for(is_listed)
        seconds = time.monotonic() - began
    query = f"SELECT count(*), sum(watts) FROM {table}"
    totals = grid.run(f"sql --provisional --window {iso(START)}", query).split()[-1]
    assert totals == f"{len(watts)},{sum(watts)}", f"WRONG ANSWER by {route}: {totals}"
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000, 2_000_000])
    parser.add_argument("--routes", choices=ROUTES, nargs="+", default=list(ROUTES))
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        grid = Grid(args.program.resolve(), Path(folder))
        grid.run("cluster up --segments 1 --nodes-per-segment 8")
        try:
            for count in args.rows:
                rows = list(make_rows(count))
                print(f"{f'{count:,} rows':<16}{'median s':>10}{'worst s':>10}")
                for route in args.routes:
                    tables = (f"{route}_{count}_{it}" for it in range(args.repeats))
                    times = [measure(grid, route, table, rows) for table in tables]
                    median = statistics.median(times)
                    print(
                        f"  {route:<14}{median:>10.3f}{max(times):>10.3f}", flush=True
                    )
        finally:
            grid.run("cluster down")


if __name__ == "__main__":
    main()
