#!/usr/bin/env python3
"""Upgrades a running grid of 2 x 8 boxes from 0.3.0, 0.4.0 or 0.5.0, while its clients go on.

The boxes stop one by one while files come in, and one comes back late. Every result must keep its bytes, no final
one may run again, and every window must end with the final result of `xorcast reference`.
Needs root and iproute2, and pandas and requests for the forecaster.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from drill import BOXES, HOSTS, SEGMENTS, Drill, stamp, wait
from namespaces import Segments

# A log starts only with three quarters of its seven voters.
LATE_BOXES = 1


class Upgrade(Drill):
    def runs_0_3(self) -> bool:
        return self.xorcast("--version").startswith("xorcast 0.3.")

    def found(self) -> None:
        """A grid of 0.3.0 forms by itself."""
        if not self.runs_0_3():
            super().found()

    def results(self) -> dict[str, tuple[bool, bytes]]:
        found = {}
        for job in json.loads(
            self.xorcast("job list --cluster grid --limit 500 --json")
        ):
            if job["state"] == "committed":
                self.xorcast(
                    f"job fetch --cluster grid --job-id {job['job_id']} --output kept.csv --provisional"
                )
                found[job["job_id"]] = (
                    job["provisional"],
                    (self.work / "kept.csv").read_bytes(),
                )
        return found

    def forecast(self, forecaster: Path) -> None:
        arguments = [
            str(forecaster),
            f"https://{self.segments.address(5)}:7300",
            "grid/read.token",
            "grid/api.crt",
        ]
        command = [*self.segments.inside("fabric", ""), sys.executable, *arguments]
        print(
            subprocess.check_output(command, cwd=self.work, text=True).splitlines()[0]
        )

    def upgrade(self, new_program: Path, forecaster: Path) -> None:
        self.sends_receipts = not self.runs_0_3()
        self.deploy()
        self.let_pass(2)
        # So that one old result is provisional.
        self.stop(BOXES[3])
        self.let_pass(1)
        self.start(BOXES[3])
        self.let_pass(2)
        self.forecast(forecaster)
        before = self.results()

        self.let_pass(1)
        for name in BOXES:
            self.stop(name)
        self.program = str(new_program)
        self.let_pass(1)
        for name in BOXES[LATE_BOXES:]:
            self.start(name)
        wait(
            "the log serves",
            lambda: not self.attempt("table list --cluster grid").returncode,
        )
        self.let_pass(1)
        for name in BOXES[:LATE_BOXES]:
            self.start(name)
        self.wait_until_well()
        self.let_pass(2)
        self.forecast(forecaster)
        print(self.attempt("doctor --cluster grid").stdout, end="")

        if not self.sends_receipts:
            self.sends_receipts = True
            self.let_pass(3)
            self.xorcast(
                "table declare-lost --cluster grid --table readings --all-nodes"
            )
            self.xorcast("cluster token --cluster grid analyst --role analyst")
        self.is_over.set()
        self.check_final_results()
        self.forecast(forecaster)
        self.check_kept(before)

    def check_kept(self, before: dict[str, tuple[bool, bytes]]) -> None:
        after = self.results()
        for job, result in before.items():
            if after.get(job) != result:
                sys.exit(f"the result {job} has changed")
            window, _, revision = job.partition(".")
            if (
                not result[0]
                and f"{window}.{int(revision or 1) + 1}" in after.keys() - before.keys()
            ):
                sys.exit(f"the final result {job} has run again")
            self.xorcast(f"audit verify --cluster grid --job-id {job}")
        for start in self.windows:
            submit = f"submit --cluster grid --job-id {start} --window {stamp(start)} --sql feeder_load.sql"
            self.xorcast(f"{submit} --output again.csv")
            self.xorcast(
                f"reference --input input/{start} --schema schema.sql --sql feeder_load.sql --output want.csv"
            )
            if (self.work / "again.csv").read_bytes() != (
                self.work / "want.csv"
            ).read_bytes():
                sys.exit(
                    f"the files of {stamp(start)} are not those that were delivered"
                )
        wait(
            "the copies are whole",
            lambda: "ok    copies" in self.attempt("doctor --cluster grid").stdout,
        )
        print(
            f"All {len(before)} old results are kept, and all {len(self.windows)} windows are final and right."
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("new_program", type=Path)
    parser.add_argument(
        "forecaster", type=Path, help="the old release's examples/forecaster.py"
    )
    parser.add_argument(
        "--keep", type=Path, metavar="DIR", help="work here, and leave the logs"
    )
    args = parser.parse_args()
    with ExitStack() as cleanup:
        work = args.keep or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        work.mkdir(exist_ok=True)
        segments = Segments(f"upgrade{random.randrange(10**6)}", SEGMENTS, HOSTS)
        segments.make(cleanup)
        drill = Upgrade(args.old_program.resolve(), segments, "root", work.resolve())
        cleanup.callback(drill.stop_all)
        drill.upgrade(args.new_program.resolve(), args.forecaster.resolve())


if __name__ == "__main__":
    main()
