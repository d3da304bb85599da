"""Follows a soak run's jobs, and checks this machine's share of their results."""

import json
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from check.common.product import (
    COMMAND_S_MAX,
    Cluster,
    Command,
    Json,
    Violation,
    require,
    sha256,
)
from check.soak.collectors import TABLE, Collectors, Window
from check.soak.diary import Diary

CHECK_S_MAX = 3600
JOBS_LISTED_MAX = 1000
JOBS_LISTED_MIN = 20
SILENCE_S_MIN = 5
"""Longer than an election: this machine is cut off, or the grid has no leader."""


class Results:
    def __init__(
        self, cluster: Cluster, collectors: Collectors, windows: list[Window], diary: Diary, checkers: int
    ) -> None:
        self.cluster, self.collectors, self.windows, self.diary = (cluster, collectors, windows, diary)
        self.checkers = ThreadPoolExecutor(checkers)
        self.begun = {note["job_id"] for note in diary.of("checked")}
        self.is_behind = True
        self.is_calm = threading.Event()

    def committed(self) -> list[Json]:
        return [job for window in self.windows for job in window.results()]

    def look(self, is_ours: Callable[[Window], bool]) -> None:
        limit = JOBS_LISTED_MAX if self.is_behind else JOBS_LISTED_MIN
        asked_at = time.time()
        listing = self.cluster.start("job", "list", "--json", "--limit", limit).wait()
        if time.time() - asked_at > SILENCE_S_MIN:
            self.diary.note("unanswered", since=asked_at)
        jobs = json.loads(listing.stdout) if listing.code == 0 else []
        known = [job for window in self.windows for job in window.jobs.values()]
        # The listing must reach back to the oldest job that may have changed since the last one.
        positions = [job["position"] for job in known if job["state"] == "running"]
        oldest_needed = min(positions, default=max((job["position"] for job in known), default=0))
        self.is_behind = listing.code != 0 or len(jobs) == JOBS_LISTED_MIN and jobs[-1]["position"] > oldest_needed
        by_name = {window.name: window for window in self.windows}
        for job in reversed(jobs):
            window, job_id = by_name[job["windows"][0]], job["job_id"]
            window.jobs[job_id] = job
            if job["state"] == "committed" and job_id not in self.begun and is_ours(window):
                self.begun.add(job_id)
                self.diary.note("seen", job_id=job_id, ended_unix_ms=job["ended_unix_ms"])
                self.start(partial(self.check, window, job))
                lacks = f"lacks {len(job['missing_boxes'])} boxes" if job["provisional"] else "final"
                print(
                    f"{job_id}: {job['ended_unix_ms'] / 1e3 - window.close:.1f} s after the close, {lacks}", flush=True
                )

    def finish(self, is_ours: Callable[[Window], bool]) -> None:
        # All are listed afresh, as far as a listing reaches. Older ones still have their outputs fetched.
        jobs = [(job["position"], job["job_id"], window) for window in self.windows for job in window.jobs.values()]
        for _, job_id, window in sorted(jobs, key=lambda job: job[0])[-JOBS_LISTED_MAX:]:
            del window.jobs[job_id]
        self.is_behind = True
        deadline = time.time() + COMMAND_S_MAX
        while self.is_behind and time.time() < deadline:
            self.look(is_ours)
        self.is_calm.set()
        for window in filter(is_ours, self.windows):
            self.start(partial(self.check_last, window))
        for note in self.diary.of("checked"):
            self.start(partial(self.require_output, note["job_id"], note["sha256"], "what it was at first"))
        self.start(self.check_commits_stand)
        self.checkers.shutdown()

    def start(self, check: Callable[[], None]) -> None:
        def run() -> None:
            try:
                check()
            except (Violation, OSError, LookupError, ValueError) as error:
                print(f"FAILED: {error}", flush=True)
                self.diary.note("failure", text=str(error))

        self.checkers.submit(run)

    def check(self, window: Window, job: Json) -> None:
        job_id, rows, all_rows = (job["job_id"], job["input"][TABLE]["rows"], self.collectors.rows(window))
        require(job["provisional"] or rows == all_rows, f"{job_id} is final with {rows} of {all_rows} rows")
        self.diary.note("checked", job_id=job_id, sha256=self.verify(job_id))

    def verify(self, job_id: str) -> str:
        # Exit code 4 also comes while the input is out of reach.
        while True:
            was_calm = self.is_calm.is_set()
            end = self.cluster.start("audit", "verify", "--job-id", job_id).wait(CHECK_S_MAX)
            if end.code == 0 or was_calm or "SHA-256" in end.stderr or "expired" in end.stderr:
                require(end.code == 0, f"{job_id}: {end}")
                return end.stdout.split()[-1]
            time.sleep(1)

    def check_last(self, window: Window) -> None:
        require(window.is_settled(), f"window {window.name} has no final result")
        self.require_output(window.results()[-1]["job_id"], self.expected(window), "the files that were handed over")
        self.diary.note("whole", window=window.number)

    def check_commits_stand(self) -> None:
        ends = {job["job_id"]: job["ended_unix_ms"] for job in self.committed()}
        undone = [note["job_id"] for note in self.diary.of("seen") if ends.get(note["job_id"]) != note["ended_unix_ms"]]
        require(not undone, f"these commits were undone: {undone}")

    def expected(self, window: Window) -> str:
        data = self.collectors.data
        with tempfile.TemporaryDirectory() as files, tempfile.NamedTemporaryFile() as output:
            self.collectors.write_all(window, Path(files))
            task = ["--input", files, "--schema", data / "schema.sql", "--sql", data / "job.sql"]
            Command([self.cluster.program, "reference", *task, "--output", output.name]).succeed()
            return sha256(Path(output.name).read_bytes())

    def require_output(self, job_id: str, digest: str, source: str) -> None:
        with tempfile.NamedTemporaryFile() as output:
            self.cluster.run("job", "fetch", "--job-id", job_id, "--output", output.name, "--provisional")
            require(sha256(Path(output.name).read_bytes()) == digest, f"{job_id} does not match {source}")
