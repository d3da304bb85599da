"""Requests that write themselves into the record. They judge nothing."""

import json
import random
import tempfile
import uuid
from pathlib import Path

from check.clients.history import Record
from check.clients.machine import Machine
from check.common.packs import OutputFinder
from check.common.product import HUNG, Answer, Exit, Json, sha256
from check.common.readings import TABLE, files_in, make_file

OUTCOME_OF_EXIT = {0: "ok", 2: "invalid", 3: "id_taken", HUNG: "hung"}
DEADLINE_S = 5
ANSWER_WAIT_S = 12


def outcome_of(answer: Answer) -> Json:
    if answer.status == 200 and answer.is_whole:
        return {"outcome": "ok"}
    error = answer.json()
    kind = error.get("kind", "unavailable")
    message = error.get("message", answer.body[:200].decode(errors="replace"))
    return {"outcome": "unknown" if kind == "unavailable" else kind, "message": message}


def describe_output(content: bytes) -> Json:
    return {"sha256": sha256(content), "bytes": len(content), "files": files_in(content)}


def without_figures(job: Json) -> Json:
    """The kinds of event and of reuse stay, to show which paths a record has tried."""
    events = sorted({event["kind"] for event in job.get("timeline") or []})
    figures = ("seconds", "bytes", "counts", "timeline")
    counts = {kind: (job.get("counts") or {}).get(kind) for kind in ("results_reused", "tasks_moved")}
    counts |= {f"bytes_{kind}": (job.get("bytes") or {}).get(kind) for kind in ("reused", "rebuilt")}
    events += [kind for kind, count in counts.items() if count]
    return {key: value for key, value in job.items() if key not in figures} | {"events": events}


def outcome_of_command(end: Exit, output: Path, report: Path) -> Json:
    got: Json = {"outcome": OUTCOME_OF_EXIT.get(end.code, "unknown"), "exit": end.code, "message": end.stderr}
    got |= {"output": describe_output(output.read_bytes())} if output.exists() else {}
    return got | ({"job": without_figures(json.loads(report.read_text()))} if report.exists() else {})


class Client:
    def __init__(self, machine: Machine, record: Record) -> None:
        self.machine, self.cluster, self.record, self.finder = machine, machine.grid, record, OutputFinder()
        self.names = sorted(self.cluster.boxes())

    def any_box(self) -> str:
        return random.choice(self.names)

    def ingest(self, box: str, window: str, name: str, content: Json, is_by_command: bool) -> Json:
        """`content` has the arguments of `make_file`."""

        def by_command() -> Json:
            with tempfile.TemporaryDirectory() as folder:
                (Path(folder) / name).write_bytes(make_file(**content))
                end = self.cluster.ingest(box, window, Path(folder) / name).wait()
            return {"outcome": OUTCOME_OF_EXIT.get(end.code, "unknown"), "message": end.stderr}

        def by_api() -> Json:
            key = uuid.uuid4().hex
            answer = self.cluster.ask(box, "PUT", "/v1/upload", make_file(**content), wait_s=2, key=key)
            if answer.status != 200:
                return outcome_of(answer) | {"outcome": "unsent"}
            request = {"table": TABLE, "window": window, "files": [{"name": name, "key": key}]}
            answer = self.cluster.ask(box, "POST", "/v1/ingest", request, wait_s=ANSWER_WAIT_S)
            got = outcome_of(answer)
            return got | {"is_new": json.loads(answer.body)[0]["is_new"]} if got["outcome"] == "ok" else got

        sent = {"box": box, "window": window, "name": name, "content": content}
        return self.record.perform("ingest", sent, by_command if is_by_command else by_api)

    def ask_for_job(
        self, kind: str, sent: Json, method: str, path: str, body: Json | None = None, **query: object
    ) -> Json:
        box = sent.get("box") or self.any_box()

        def act() -> Json:
            answer = self.cluster.ask(box, method, path, body, wait_s=ANSWER_WAIT_S, **query)
            got = outcome_of(answer)
            return got | {"job": without_figures(answer.json())} if got["outcome"] == "ok" else got

        return self.record.perform(kind, sent | {"box": box}, act)

    def submit(self, box: str, job: str, sql: str, window: str) -> Json:
        request = {"job_id": job, "sql": sql, "windows": [window], "deadline_s": DEADLINE_S}
        request["shuffle"] = random.choice(["coded", "coded", "plain"])
        sent = {"box": box, "job": job, "sql": sql, "window": window}
        return self.ask_for_job("submit", sent, "POST", "/v1/jobs", request)

    def look(self, job: str, wait_ms: int = 0) -> Json:
        return self.ask_for_job("look", {"job": job}, "GET", "/v1/job", id=job, wait_ms=wait_ms)

    def cancel(self, job: str) -> Json:
        return self.ask_for_job("cancel", {"job": job}, "POST", "/v1/job/cancel", id=job)

    def fetch(self, job: str, offset: int = 0, **query: object) -> Json:
        box = self.any_box()

        def act() -> Json:
            asked = query | {"id": job, "offset": offset}
            answer = self.cluster.ask(box, "GET", "/v1/job/output", None, wait_s=ANSWER_WAIT_S, **asked)
            if answer.status != 200:
                return outcome_of(answer)
            if offset == 0 and answer.is_whole:
                return {"outcome": "ok", "output": describe_output(answer.body)}
            piece = {"sha256": sha256(answer.body), "bytes": len(answer.body), "is_to_the_end": answer.is_whole}
            return {"outcome": "ok" if answer.is_whole else "unknown", "piece": piece}

        return self.record.perform("fetch", {"box": box, "job": job, "offset": offset}, act)

    def run(self, job: str, sql: str, window: str) -> Json:
        """The `submit` command. After a commit, it looks for the output on this machine's disks."""
        with tempfile.TemporaryDirectory() as folder:
            query, output, report = (Path(folder) / name for name in ("job.sql", "output.csv", "report.json"))
            query.write_text(sql)

            def act() -> Json:
                files = ["--sql", query, "--output", output, "--report", report]
                options = ["--window", window, "--deadline", DEADLINE_S, "--timeout", 40]
                end = self.cluster.start("submit", "--job-id", job, *files, *options).wait()
                return outcome_of_command(end, output, report)

            got = self.record.perform("run", {"job": job, "sql": sql, "window": window}, act)
            if got["outcome"] == "ok" and "output" in got and self.machine.boxes:
                self.search_disks(job, got["job"]["output_copies"], output.read_bytes())
            return got

    def result(self, schedule: str, window: str | None, takes_provisional: bool) -> Json:
        """The `schedule result` command."""

        def act() -> Json:
            with tempfile.TemporaryDirectory() as folder:
                output, report = Path(folder) / "output.csv", Path(folder) / "report.json"
                options = [*(["--window", window] if window else []), *(["--provisional"] if takes_provisional else [])]
                files = ["--output", output, "--report", report]
                end = self.cluster.start("schedule", "result", "--name", schedule, *files, *options).wait()
                return outcome_of_command(end, output, report)

        return self.record.perform("result", {"window": window, "takes_provisional": takes_provisional}, act)

    def search_disks(self, job: str, listed: list[str], output: bytes) -> None:
        def act() -> Json:
            boxes = [box for box in self.machine.boxes.values() if box.name in listed]
            return {"outcome": "ok", "spans": {box.name: self.finder.spans(box, output) for box in boxes}}

        self.record.perform("disks", {"job": job, "listed": listed, "bytes": len(output)}, act)

    def ask_for_leader(self) -> Json:
        def act() -> Json:
            answer = self.cluster.ask(self.any_box(), "GET", "/v1/status", wait_s=1)
            return outcome_of(answer) | {"leader": answer.json().get("leader")}

        return self.record.perform("status", {}, act)

    def count_files(self) -> Json:
        box = self.any_box()

        def act() -> Json:
            answer = self.cluster.ask(box, "GET", "/v1/windows", wait_s=ANSWER_WAIT_S, table=TABLE, limit=1000)
            if (got := outcome_of(answer))["outcome"] != "ok":
                return got
            return got | {"files": {window["window"]: window["input"]["files"] for window in json.loads(answer.body)}}

        return self.record.perform("windows", {"box": box}, act)
