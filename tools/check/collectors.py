"""Stands in for the collectors: hands a workload's files to the boxes' spools, window after window."""

import os
import time
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path

from product import Cluster, Json

WORKLOAD_S = 900
WORKLOAD_FILES = 15
TABLE = "readings"
FILE_PERIOD_S_MIN = 2
"""A box ends a window when a file reaches its last second, so only the last file may."""


@dataclass
class Window:
    close: int
    start: int
    schedule: str
    table: str
    rows: int | None = None
    """Handed over so far, if they are counted."""
    troubles: set[str] = field(default_factory=set)
    jobs: dict[str, Json] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return stamp(self.start).replace(":00Z", "Z")

    def results(self) -> list[Json]:
        committed = (job for job in list(self.jobs.values()) if job["state"] == "committed")
        return sorted(committed, key=lambda job: job["position"])


def stamp(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).isoformat().replace("+00:00", "Z")


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


class Collectors:
    """Squeezes the workload's 15 minutes into each window, and keeps a link to every file for the reference run."""

    def __init__(self, cluster: Cluster, data: Path, work: Path, window_s: int) -> None:
        self.cluster, self.data, self.work, self.window_s = cluster, data, work, window_s
        folders = sorted((data / "input").iterdir())
        self.files = {folder.name: files for folder in folders if (files := sorted(folder.iterdir()))}
        self.steps = next(steps for steps in (15, 5, 3, 1) if window_s >= steps * FILE_PERIOD_S_MIN)
        self.lines: dict[Path, list[tuple[bytes, bytes]]] = {}
        self.header = b""
        self.times: dict[bytes, bytes] = {}
        self.seconds: dict[bytes, int] = {}

    def open(self, count: int) -> list[Window]:
        for path in (path for files in self.files.values() for path in files):
            self.header, *lines = path.read_bytes().splitlines(keepends=True)
            self.lines[path] = [(line[: line.index(b",")], line[line.index(b",") :]) for line in lines]
        times = {text for lines in self.lines.values() for text, _ in lines}
        self.seconds = {text: int(datetime.fromisoformat(text.decode()).timestamp()) % WORKLOAD_S for text in times}
        self.create(TABLE, self.window_s)
        first = (int(time.time()) + 2) // self.window_s + 1
        starts = [index * self.window_s for index in range(first, first + count)]
        self.schedule("load", TABLE, starts[0])
        return [Window(start + self.window_s, start, "load", TABLE, rows=0) for start in starts]

    def create(self, table: str, window_s: int) -> None:
        schema = (self.data / "schema.sql").read_text().strip().removesuffix(";").replace(TABLE, table, 1)
        (self.work / "schema.sql").write_text(f"{schema} WITH (window_seconds = {window_s})")
        self.cluster.run("table", "create", "--schema", self.work / "schema.sql")
        for box in self.files:
            self.spool(box, table).mkdir()

    def schedule(self, name: str, table: str, start: int) -> None:
        (self.work / "job.sql").write_text(
            (self.data / "job.sql").read_text().replace(f"FROM {TABLE}", f"FROM {table}")
        )
        columns = ["--key", "feeder_id", "--count", "readings"]
        self.cluster.run(
            "schedule", "set", "--name", name, "--sql", self.work / "job.sql", *columns, "--from", stamp(start)
        )

    def spool(self, box: str, table: str) -> Path:
        return self.cluster.folder / "spool" / box / table

    def kept(self, window: Window) -> Path:
        return self.work / "fed" / str(window.close)

    def run(self, windows: list[Window]) -> None:
        for window in windows:
            self.feed(window)

    def feed(self, window: Window) -> None:
        """Each file is moved in when the time that it covers is over."""
        for step in range(self.steps):
            drafts = [draft for box in self.files for draft in self.prepare(window, box, step)]
            sleep_until(window.close - self.window_s * (1 - (step + 1) / self.steps))
            for draft in drafts:
                draft.rename(draft.with_name(draft.name.removeprefix(".")))

    def prepare(self, window: Window, box: str, step: int) -> list[Path]:
        scale, share = self.window_s / WORKLOAD_S, WORKLOAD_FILES // self.steps
        if step == 0 and box == next(iter(self.files)):
            self.times = {text: stamp(window.start + s * scale).encode() for text, s in self.seconds.items()}
        paths = self.files[box][step * share : (step + 1) * share]
        lines = [self.times[text] + rest for path in paths for text, rest in self.lines[path]]
        kept = self.kept(window) / box / f"{window.close}-{step:02}.csv"
        kept.parent.mkdir(parents=True, exist_ok=True)
        kept.write_bytes(self.header + b"".join(lines))
        window.rows = (window.rows or 0) + len(lines)
        return [self.draft(kept, self.spool(box, window.table) / kept.name)]

    @staticmethod
    def draft(source: Path, target: Path) -> Path:
        draft = target.with_name(f".{target.name}")
        os.link(source, draft)
        return draft


class AsIsCollectors(Collectors):
    """Hands over the files unchanged, so that a large workload costs no copying and keeps its answer.

    Their rows have fixed times. So each window gets a table of its own, whose first window runs from 1970 to the close.
    """

    def open(self, count: int) -> list[Window]:
        self.steps = WORKLOAD_FILES
        start = int(time.time()) + 3 + count
        windows = [Window(start + (i + 1) * self.window_s, 0, f"load-{i}", f"{TABLE}_{i}") for i in range(count)]
        for window in windows:
            self.create(window.table, window.close)
            self.schedule(window.schedule, window.table, 0)
        return windows

    def prepare(self, window: Window, box: str, step: int) -> list[Path]:
        spool = self.spool(box, window.table)
        drafts = [self.draft(path, spool / path.name) for path in self.files[box][step : step + 1]]
        if step == self.steps - 1:
            (self.work / "empty").touch()
            drafts.append(self.draft(self.work / "empty", spool / f"{window.name}.end"))
        return drafts
