"""A record, indexed for the checks, and the reference run on any set of its files."""

import math
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check.clients.history import Operation
from check.clients.nemesis import SETTLE_S
from check.common.oracle import reference
from check.common.product import MENDS, Json
from check.common.readings import HEADER, TABLE, make

REFERENCES_AT_ONCE = 4


class References:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.outputs: dict[tuple[str, tuple[str, ...]], bytes] = {}

    def compute(self, questions: Iterable[tuple[str, tuple[str, ...]]], contents: dict[str, Json]) -> None:
        """A question is a query and the names of its files."""
        new = sorted(set(questions) - set(self.outputs))
        for name in {name for _, files in new for name in files if not (self.folder / name).exists()}:
            (self.folder / name).write_bytes(make(contents[name]))

        def answer(question: tuple[str, tuple[str, ...]]) -> bytes:
            with tempfile.TemporaryDirectory(dir=self.folder) as work:
                (input_dir := Path(work) / "input").mkdir()
                if not question[1]:
                    (input_dir / "empty").write_text(f"{HEADER}\n")
                for name in question[1]:
                    (input_dir / name).hardlink_to(self.folder / name)
                return reference(self.program, input_dir, question[0], Path(work))

        with ThreadPoolExecutor(REFERENCES_AT_ONCE) as pool:
            self.outputs.update(zip(new, pool.map(answer, new)))


class Evidence:
    def __init__(self, operations: list[Operation], references: References, skew_s: float) -> None:
        self.operations, self.references = operations, references
        self.boxes_on: dict[str, list[str]] = {op.machine: op.sent["own"] for op in self.of("grid")}
        self.skew_s = skew_s if len(self.boxes_on) > 1 else 0
        grids = [op.sent for op in self.of("grid")]
        self.s: int = grids[0]["s"]
        self.segments: dict[str, int] = grids[0]["segments"]
        self.are_faults_recorded = bool(self.of("outage")) or all(grid["are_faults_recorded"] for grid in grids)
        self.by_job: dict[str, list[Operation]] = defaultdict(list)
        self.offers: dict[str, list[Operation]] = defaultdict(list)
        """By window. These are all the requests that may have added a file."""
        for op in operations:
            if op.kind == "result" and "job" in op.got:
                op.sent["job"] = op.got["job"]["job_id"]
            if "job" in op.sent:
                self.by_job[op.sent["job"]].append(op)
            elif op.kind == "ingest" and op.outcome not in ("unsent", "invalid"):
                self.offers[op.sent["window"]].append(op)
        self.contents = {content_of(op): op.sent["content"] for op in self.of("ingest")}
        self.contents |= {piece["name"]: piece for op in self.of("spool") for piece in op.sent["pieces"]}
        self.fault_counts = list(self.count_faults())
        if self.contents:
            questions = (self.question(op) for op in operations if "output" in op.got)
            references.compute(filter(None, questions), self.contents)

    def of(self, *kinds: str) -> list[Operation]:
        return [op for op in self.operations if op.kind in kinds]

    def precedes(self, first: Operation, second: Operation) -> bool:
        """The answer to the first had surely come when the second was sent."""
        return first.ended + (0 if first.machine == second.machine else self.skew_s) < second.began

    def views(self, job: str, state: str | None = None) -> list[Operation]:
        """The answers that describe the job, in the order of their coming."""
        views = (op for op in self.by_job[job] if "job" in op.got and state in (None, op.got["job"]["state"]))
        return sorted(views, key=lambda op: op.ended)

    def outputs(self, job: str) -> list[Operation]:
        return [op for op in self.by_job[job] if "output" in op.got]

    def submissions(self, job: str) -> list[Operation]:
        """Those that may have created the job."""
        return [op for op in self.by_job[job] if op.kind in ("submit", "run") and op.outcome in ("ok", "unknown")]

    def acknowledged(self, window: str, before: Operation) -> set[str]:
        return {content_of(op) for op in self.offers[window] if op.outcome == "ok" and self.precedes(op, before)}

    def offered(self, window: str, by_the_end_of: Operation) -> list[Operation]:
        return [op for op in self.offers[window] if not self.precedes(by_the_end_of, op)]

    def question(self, op: Operation) -> tuple[str, tuple[str, ...]] | None:
        """What an output claims to answer. None if it names files that nobody made, or its job was never seen."""
        views, files = self.views(op.sent["job"]), op.got["output"]["files"]
        sql = op.sent.get("sql") or (views and views[0].got["job"]["sql"])
        has_no_input = views and not views[0].got["job"]["input"][TABLE]["files"]
        return (
            (sql, tuple(files))
            if sql and (files or has_no_input) and all(name in self.contents for name in files)
            else None
        )

    def faulty_spells(self) -> Iterator[tuple[str, float, float]]:
        """Each with its box. A machine's start mends all but a wipe, and only its start ends a power cut."""
        ups = [op for op in self.of("up") if op.got]
        mends = [op for op in self.of("fault") if op.sent["action"] not in MENDS and op.got] + ups

        def mended(box: str, since: float, by: list[Operation]) -> float:
            return min((op.ended for op in by if box in op.sent["boxes"] and op.began > since), default=math.inf)

        for op in (op for op in self.of("fault") if op.sent["action"] in MENDS):
            for box in op.sent["boxes"]:
                yield box, op.began, math.inf if op.sent["action"] == "wipe" else mended(box, op.began, mends)
        for op in self.of("outage"):
            for box in self.struck_by(op):
                yield box, op.began, mended(box, op.began, ups) if op.sent["action"] == "power" else op.ended

    def struck_by(self, outage: Operation) -> list[str]:
        return [box for machine in outage.sent["machines"] for box in self.boxes_on[machine]]

    def seconds_unstruck(self, op: Operation) -> float:
        """The longest stretch of it in which its client's own machine had no outage."""
        outages = [it for it in self.of("outage") if op.machine in it.sent["machines"]]
        starts = [op.began, *(it.ended for it in outages if op.began < it.ended)]
        return max(min([op.ended, *(it.began for it in outages if start < it.ended)]) - start for start in starts)

    def count_faults(self) -> Iterator[tuple[float, int]]:
        """From each time on, at most this many boxes are faulty."""
        spells = [(box, begin, end + SETTLE_S) for box, begin, end in self.faulty_spells()]
        for at in sorted({0, *(at for _, *span in spells for at in span)}):
            yield at, len({box for box, begin, end in spells if begin <= at < end})

    def struck_on(self, segment: int, start: float, end: float) -> set[str]:
        spells = (it for it in self.faulty_spells() if self.segments[it[0]] == segment)
        return {box for box, began, ended in spells if began <= end and start < ended + SETTLE_S}

    def faults_between(self, start: float, end: float) -> int:
        earlier = [count for at, count in self.fault_counts if at <= start][-1]
        return max([earlier, *(count for at, count in self.fault_counts if start < at <= end)])


def content_of(ingest: Operation) -> str:
    return str(ingest.sent["content"]["name"])


def place_of(ingest: Operation) -> tuple[str, str, str]:
    return ingest.sent["box"], ingest.sent["window"], ingest.sent["name"]
