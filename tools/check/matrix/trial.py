"""A fresh cluster of 2 x 25 boxes with known input, for one fault test."""

import json
import random
import re
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from check.common.oracle import reference
from check.common.product import MENDS, Box, Cluster, Command, Json, require
from check.common.readings import make_file

S = 12
SEGMENT_BOXES = 25
NAMES = [f"n{box:03}" for box in range(2 * SEGMENT_BOXES)]
FILES_PER_BOX = 4
WINDOW = "2027-01-05T10:00Z"
JOB_S_MAX = 90
PHASE_LINE = re.compile(r'kind="(plan|map|shuffle|reduce|output)"')


@dataclass(frozen=True)
class Workload:
    program: Path
    folder: Path
    sql: str
    expected: bytes

    @staticmethod
    def make(program: Path, folder: Path, rows: float, sql: str) -> "Workload":
        meters = max(1, round(rows / 60 / len(NAMES) / FILES_PER_BOX))
        for position, box in enumerate(NAMES):
            (folder / "input" / box).mkdir(parents=True)
            for name in (f"{box}-{part}" for part in range(FILES_PER_BOX)):
                (folder / "input" / box / name).write_bytes(make_file(name, meters, position // SEGMENT_BOXES))
        return Workload(program, folder, sql, reference(program, folder / "input", sql, folder))

    def files(self, box: str) -> list[Path]:
        return sorted((self.folder / "input" / box).iterdir())


class Trial(Cluster):
    def __init__(self, workload: Workload, folder: Path, options: Sequence[str], dice: random.Random) -> None:
        super().__init__(workload.program, folder)
        self.workload, self.options, self.dice = workload, options, dice
        self.ingests_repeated = 0

    def up(self, *options: object) -> None:
        grid = ["--segments", 2, "--nodes-per-segment", SEGMENT_BOXES, "-s", S, "-r", 3]
        self.run("cluster", "up", *grid, *self.options, *options)
        self.create_table()

    def load(self, through: Sequence[str] = NAMES, window: str = WINDOW) -> None:
        """Ingests all of the input. A box that is not in `through` has its files given to one that is."""
        takers = [box if box in through else through[turn % len(through)] for turn, box in enumerate(NAMES)]
        for ingest in [self.ingest(taker, window, *self.workload.files(box)) for taker, box in zip(takers, NAMES)]:
            # The manual says to repeat the command after exit code 4. The results say how often that was needed.
            if (end := ingest.wait()).code == 4:
                self.ingests_repeated += 1
                end = Command(ingest.words).wait()
            require(end.code == 0, f"ingest: {end}")

    def add_late_file(self, box: str) -> Command:
        """It changes the answer of any job that wrongly reads it."""
        (self.folder / "late").write_bytes(make_file("late", 5, 0))
        return self.ingest(box, WINDOW, self.folder / "late")

    def output(self, job: str) -> Path:
        return self.folder / f"{job}.csv"

    def submit(self, job: str, *options: object, sql: str | None = None, window: str = WINDOW) -> Command:
        (self.folder / f"{job}.sql").write_text(sql or self.workload.sql)
        self.output(job).unlink(missing_ok=True)
        files = ["--sql", self.folder / f"{job}.sql", "--output", self.output(job), "--report", self.folder / "report"]
        return self.start("submit", "--job-id", job, "--window", window, *files, *options)

    def expect_reference(self, job: str, command: Command, expected: bytes | None = None) -> Json:
        end = command.wait(JOB_S_MAX)
        require(end.code == 0, f"job {job}: {end}")
        require(self.output(job).read_bytes() == (expected or self.workload.expected), f"job {job} gave WRONG BYTES")
        report: Json = json.loads((self.folder / "report").read_text())
        require(len(report["output_copies"]) > S, f"job {job} has only the copies {report['output_copies']}")
        return report

    def complete(self, job: str) -> Json:
        return self.expect_reference(job, self.submit(job))

    def fetch(self, job: str) -> Json:
        self.output(job).unlink(missing_ok=True)
        files = ["--output", self.output(job), "--report", self.folder / "report"]
        return self.expect_reference(job, self.start("job", "fetch", "--job-id", job, *files))

    def mend(self, kind: str, names: list[str]) -> None:
        self.fault(MENDS[kind], names)

    def roles(self) -> tuple[str, list[str]]:
        """The leader, and the other voters in random order."""
        status = self.status()
        voters = [box["name"] for box in status["boxes"] if box["is_voter"] and box["name"] != status["leader"]]
        return status["leader"], self.dice.sample(voters, len(voters))

    def pick(self, count: int, among: Iterable[str] = NAMES, but: Iterable[str] = ()) -> list[str]:
        return self.dice.sample(sorted(set(among) - set(but)), count)

    def named(self, names: Iterable[str]) -> list[Box]:
        boxes = self.boxes()
        return [boxes[name] for name in names]


class Phases:
    """Follows the leader's log from now on. The job's status would lag by a round trip."""

    def __init__(self, log: Path) -> None:
        self.log, self.offset = log, log.stat().st_size

    def seen(self) -> list[str]:
        with self.log.open("rb") as log:
            log.seek(self.offset)
            return PHASE_LINE.findall(log.read().decode(errors="replace"))

    def current(self) -> str:
        return ["submitted", *self.seen()][-1]

    def wait_for(self, phase: str, job: Command, stage: int = 1) -> None:
        def has_come() -> bool:
            seen = self.seen()
            starts = [place for place, name in enumerate(seen) if name == "map"]
            return len(starts) >= stage and phase in seen[starts[stage - 1] :]

        spin_until(has_come, job)


def spin_until(has_come: Callable[[], bool], job: Command) -> None:
    deadline = time.monotonic() + JOB_S_MAX
    while not has_come() and job.is_running() and time.monotonic() < deadline:
        time.sleep(0.001)
