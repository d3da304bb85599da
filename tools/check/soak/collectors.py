"""Stands in for the collectors: hands a workload's files to this machine's spools, window after window."""

import time
from dataclasses import dataclass, field
from datetime import UTC, datetime
from itertools import product
from pathlib import Path

from check.common.files import receipt_line, sync
from check.common.product import Cluster, Json
from check.soak.diary import Diary

WORKLOAD_S = 900
WORKLOAD_FILES = 15
TABLE = "readings"
FILE_PERIOD_S_MIN = 4
THINNING = 101
"""Each window lacks another row in this many, so that no two of a day have the same answer."""


@dataclass
class Window:
    number: int
    start: int
    close: int
    jobs: dict[str, Json] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return stamp(self.start).replace(":00Z", "Z")

    def results(self) -> list[Json]:
        committed = (job for job in list(self.jobs.values()) if job["state"] == "committed")
        return sorted(committed, key=lambda job: job["position"])

    def is_settled(self) -> bool:
        return any(not job["provisional"] for job in self.results()[-1:])


def stamp(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).isoformat().replace("+00:00", "Z")


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


class Collectors:
    """Squeezes the workload's 15 minutes into each window. Any machine can make any box's files again."""

    def __init__(self, data: Path, window_s: int) -> None:
        self.data, self.window_s = data, window_s
        folders = sorted((data / "input").iterdir())
        self.files = {folder.name: files for folder in folders if (files := sorted(folder.iterdir()))}
        self.steps = next((steps for steps in (15, 5, 3) if self.window_s >= steps * FILE_PERIOD_S_MIN), 1)
        share = WORKLOAD_FILES // self.steps
        self.lines: dict[tuple[str, int], list[bytes]] = {key: [] for key in product(self.files, range(self.steps))}
        self.receipt_lines: dict[tuple[str, int], tuple[int, str]] = {}
        """Of each box's and step's latest file, with its window's number."""
        for box, paths in self.files.items():
            for minute, path in enumerate(paths):
                self.header, *lines = path.read_bytes().splitlines(keepends=True)
                self.lines[box, minute // share] += lines
        times = {line[: line.index(b",")] for lines in self.lines.values() for line in lines}
        self.seconds = {text: int(datetime.fromisoformat(text.decode()).timestamp()) % WORKLOAD_S for text in times}

    def set_schedule(self, cluster: Cluster, not_before: float) -> None:
        schema = (self.data / "schema.sql").read_text().strip().removesuffix(";")
        (cluster.folder / "schema.sql").write_text(f"{schema} WITH (window_seconds = {self.window_s})")
        cluster.run("table", "create", "--schema", cluster.folder / "schema.sql")
        first_start = (int(not_before) // self.window_s + 1) * self.window_s
        options = ["--key", "feeder_id", "--count", "readings", "--lookback", "0", "--from", stamp(first_start)]
        cluster.run("schedule", "set", "--name", "load", "--sql", self.data / "job.sql", *options)

    def open(self, cluster: Cluster, first_start: int, count: int) -> list[Window]:
        for spool in self.spools(cluster).values():
            spool.mkdir(exist_ok=True)
            sync(spool.parent)
        starts = [first_start + number * self.window_s for number in range(count)]
        return [Window(number, start, start + self.window_s) for number, start in enumerate(starts)]

    def spools(self, cluster: Cluster) -> dict[str, Path]:
        return {box: cluster.folder / "spool" / box / TABLE for box in cluster.boxes() if box in self.files}

    def run(self, cluster: Cluster, windows: list[Window], diary: Diary) -> None:
        """Each file is moved in when the time that it covers is over.

        None is moved in twice, even after a power cut, because that would make up for a file that the grid had lost.
        """
        spools = self.spools(cluster)
        drafted = max((note["turn"] for note in diary.of("drafted")), default=-1)
        for turn, (window, step) in enumerate(product(windows, range(self.steps))):
            if turn < drafted:
                continue
            if turn > drafted:
                self.draft(window, step, spools)
                diary.note("drafted", turn=turn)
            # A power cut may also have left torn drafts of the next turn.
            drafts = [spool / f".{name}.draft" for spool in spools.values() for name in self.names(window, step)]
            sleep_until(window.close - self.window_s * (1 - (step + 1) / self.steps))
            for draft in filter(Path.exists, drafts):
                draft.rename(draft.with_name(draft.stem.removeprefix(".")))
            for spool in spools.values():
                sync(spool)

    def names(self, window: Window, step: int) -> list[str]:
        """The readings, and after a window's last ones its receipt."""
        return [f"{window.close}-{step:02}.csv", *([f"{window.name}.receipt"] if step == self.steps - 1 else [])]

    def draft(self, window: Window, step: int, spools: dict[str, Path]) -> None:
        times = self.times(window)
        for box, spool in spools.items():
            contents = [self.hashed_content(window, box, step, times)]
            contents += [self.receipt(window, box, times)] if step == self.steps - 1 else []
            for name, content in zip(self.names(window, step), contents, strict=True):
                (spool / f".{name}.draft").write_bytes(content)
                sync(spool / f".{name}.draft")
            sync(spool)

    def hashed_content(self, window: Window, box: str, step: int, times: dict[bytes, bytes]) -> bytes:
        content = self.content(window, box, step, times)
        self.receipt_lines[box, step] = window.number, receipt_line(self.names(window, step)[0], content)
        return content

    def receipt(self, window: Window, box: str, times: dict[bytes, bytes]) -> bytes:
        # After a power cut, the files from before it are made again to be hashed.
        for step in range(self.steps):
            if self.receipt_lines.get((box, step), (None,))[0] != window.number:
                self.hashed_content(window, box, step, times)
        return "".join(self.receipt_lines[box, step][1] for step in range(self.steps)).encode()

    def write_all(self, window: Window, folder: Path) -> None:
        times = self.times(window)
        for box, step in self.lines:
            (folder / f"{box}-{step:02}.csv").write_bytes(self.content(window, box, step, times))

    def rows(self, window: Window) -> int:
        """Handed over in the whole grid."""
        return sum(len(lines) - len(lines[window.number % THINNING :: THINNING]) for lines in self.lines.values())

    def times(self, window: Window) -> dict[bytes, bytes]:
        scale = self.window_s / WORKLOAD_S
        return {text: stamp(window.start + second * scale).encode() for text, second in self.seconds.items()}

    def content(self, window: Window, box: str, step: int, times: dict[bytes, bytes]) -> bytes:
        lines = self.lines[box, step].copy()
        del lines[window.number % THINNING :: THINNING]
        width = len(next(iter(times)))
        return self.header + b"".join([times[line[:width]] + line[width:] for line in lines])
