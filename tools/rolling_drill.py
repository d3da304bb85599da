#!/usr/bin/env python3
"""Takes a running grid of 2 x 8 boxes to the next release, back, and there again, two boxes at a time. Then it finalizes.

Collectors, a schedule and an analyst go on meanwhile, leaders are killed, and a disk is wiped. Each window must have a
result within its slot, and every answer must be right. Needs root and iproute2. next_release.py builds the second program.
"""

import argparse
import json
import random
import shutil
import ssl
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from http import HTTPStatus
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from drill import BOXES, HOSTS, SEGMENTS, Drill, stamp, wait
from namespaces import Segments
from next_release import AUDIT_MARK, RECORD_MARK

AT_A_TIME = 2
ACROSS_SEGMENTS = sorted(BOXES, key=lambda name: BOXES.index(name) % HOSTS)
BY_METER = "SELECT meter_id, count(*) AS n, sum(kw) AS kw FROM readings GROUP BY meter_id ORDER BY meter_id"
FINALIZE = "cluster upgrade --cluster grid --finalize"


def expect(holds: object, what: str) -> None:
    if not holds:
        sys.exit(f"it is not true that {what}")


class Rolling(Drill):
    analyst: Future[None]
    jobs_done = 0
    first_version = 0
    # Only the make-believe release leaves marks that show when its rules and records begin.
    has_marks = False

    def ask(self, words: str) -> Any:
        return json.loads(self.xorcast(f"{words} --cluster grid --json"))

    def is_ready(self, name: str) -> bool:
        tls = ssl.create_default_context(cafile=self.work / "grid/api.crt")
        with closing(HTTPSConnection(self.segments.address(BOXES.index(name)), 7300, timeout=5, context=tls)) as link:
            try:
                link.request("GET", "/ready")
                return link.getresponse().status == HTTPStatus.OK
            except OSError:
                return False

    def wait_for(self, boxes: list[str]) -> None:
        wait(f"{boxes} are ready", lambda: all(map(self.is_ready, boxes)))

    def wait_for_a_job(self) -> None:
        before = self.jobs_done
        wait("the analyst gets an answer", lambda: self.jobs_done > before or self.analyst.done())
        if self.analyst.done():
            self.analyst.result()

    def kill_leader(self, for_windows: int) -> None:
        while not (leader := self.ask("cluster upgrade")["leader"]):
            pass
        self.running[leader].kill()
        self.stop(leader)
        self.let_pass(for_windows)
        self.start(leader)
        self.wait_for([leader])

    def roll(self, program: str, order: list[str], wiped: str | None = None) -> None:
        began = time.monotonic()
        for done in range(0, len(order), AT_A_TIME):
            if done == len(BOXES) // 2:
                self.stay_half_way()
            batch = order[done : done + AT_A_TIME]
            for name in batch:
                self.stop(name)
                if name == wiped:
                    shutil.rmtree(self.work / name / "data")
                self.installed[name] = program
                self.start(name)
            self.wait_for(batch)
            self.wait_for_a_job()
            self.let_pass(1)
        print(f"{len(order)} boxes took {Path(program).name} in {time.monotonic() - began:.0f} s.")

    def stay_half_way(self) -> None:
        def boxes_by_engine() -> list[int]:
            return list({it["engine"]: len(it["boxes"]) for it in self.ask("cluster upgrade")["releases"]}.values())

        wait("half have each engine", lambda: boxes_by_engine() == [len(BOXES) // 2] * 2)
        wait("it is too early to finalize", lambda: "is not on" in self.attempt(FINALIZE).stderr)
        self.kill_leader(for_windows=1)

    def analyse(self) -> None:
        """One job after the other, over the newest window."""
        (self.work / "by_meter.sql").write_text(BY_METER)
        while not self.is_over.wait(0.5):
            for start in self.windows[-1:]:
                submit = f"submit --cluster grid --job-id analyst-{self.jobs_done} --window {stamp(start)}"
                self.xorcast(f"{submit} --sql by_meter.sql --provisional --output analyst.csv")
                self.jobs_done += 1

    def marks(self) -> tuple[list[bool], list[bool]]:
        """Which lines of the audit log follow the new rule, oldest first, and which boxes have the new record."""
        lines = [it["what"].startswith(AUDIT_MARK) for it in reversed(self.ask("audit log --limit 1000"))]
        files = [(self.work / name / "data/catalog/witness").read_bytes() for name in self.running]
        return lines, [RECORD_MARK.encode() in it for it in files]

    def files_of(self, name: str) -> dict[Path, bytes]:
        return {it: it.read_bytes() for it in (self.work / name / "data").rglob("*") if it.is_file()}

    def check_is_too_old(self, name: str, why: str) -> None:
        self.installed[name] = self.program
        self.start(name)
        expect(self.running.pop(name).wait(60) == 2, f"{name} stops for good")
        expect(f"too old: {why}" in (self.work / f"{name}.log").read_text(), f"{name} says why")

    def finalize(self, next_program: str) -> None:
        expect(not any(any(it) for it in self.marks()), "nothing new is in use before the upgrade is finalized")
        *_, away, tried = BOXES
        version_file = self.work / tried / "data/catalog/version"
        wait("each box has stored the version", version_file.exists)
        old_version = version_file.read_bytes()
        self.stop(away)
        wait("it waits for that box", lambda: f"no answer from {away}" in self.attempt(FINALIZE).stderr)
        self.xorcast(f"{FINALIZE} --leave-behind")
        wait("the version has risen", lambda: self.ask("cluster upgrade")["cluster_version"] == self.first_version + 1)
        wait("each box has stored that", lambda: version_file.read_bytes() != old_version)
        if self.has_marks:
            wait("all boxes store the new record", lambda: all(self.marks()[1]))

        self.check_is_too_old(away, "the grid")
        self.stop(tried)
        before = self.files_of(tried)
        self.check_is_too_old(tried, "this data folder")
        expect(self.files_of(tried) == before, "a box that is too old touches nothing")
        for name in [away, tried]:
            self.installed[name] = next_program
            self.start(name)
        self.wait_for([away, tried])

        lines = self.marks()[0]
        expect(lines == sorted(lines) and lines[-1] == self.has_marks and not lines[0], "the rule has changed once")
        self.kill_leader(for_windows=0)
        expect(self.marks()[0][: len(lines)] == lines, "it changed at the same entry for the next leader")

    def verify_all_jobs(self) -> int:
        jobs = self.ask("job list --limit 1000")
        expect(all(it["state"] != "failed" for it in jobs), "no job has failed")
        verify = [f"audit verify --cluster grid --job-id {it['job_id']}" for it in jobs if it["state"] == "committed"]
        with ThreadPoolExecutor(4) as pool:
            return len(list(pool.map(self.xorcast, verify)))

    def run(self, next_program: str) -> None:
        self.deploy()
        self.first_version = self.ask("cluster upgrade")["cluster_version"]
        self.let_pass(1)
        with ThreadPoolExecutor(1) as pool:
            self.analyst = pool.submit(self.analyse)
            try:
                self.roll(next_program, ACROSS_SEGMENTS)
                self.roll(self.program, BOXES, wiped=BOXES[-3])
                self.roll(next_program, BOXES[::-1])
                self.finalize(next_program)
                self.let_pass(1)
            finally:
                self.is_over.set()
            self.analyst.result()
        print(f"The analyst ran {self.jobs_done} jobs.")
        self.judge()
        print(f"All {self.verify_all_jobs()} committed jobs equal the reference run on their input.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("next_program", type=Path)
    parser.add_argument("--keep", type=Path, metavar="DIR", help="work here, and leave the logs")
    parser.add_argument("--real", action="store_true", help="the second program is a real release")
    args = parser.parse_args()
    with ExitStack() as cleanup:
        work = args.keep or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        work.mkdir(exist_ok=True)
        segments = Segments(f"rolling{random.randrange(10**6)}", SEGMENTS, HOSTS)
        segments.make(cleanup)
        segments.enter("fabric")
        drill = Rolling(args.program.resolve(), segments, "root", work.resolve())
        drill.has_marks = not args.real
        cleanup.callback(drill.stop_all)
        drill.run(str(args.next_program.resolve()))


if __name__ == "__main__":
    main()
