"""Records five schedules while collectors send files, corrections and wrong files, and an operator changes a lookup table.

With --faults, boxes are struck in each window and at its close, the leader first. On several machines, use it as `record`.
"""

import itertools
import json
import os
import random
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from check.clients import record
from check.clients.client import Client, outcome_of
from check.clients.history import Operation
from check.clients.nemesis import Nemesis
from check.common.files import drop, drop_receipt, receipt_line, sync
from check.common.product import Json, eventually
from check.common.readings import TABLE, box_of
from check.service.promises import window_name
from check.standing import workload

WINDOW_S_MIN = 10
SET_UP_S_MAX = 60
SETTLE_S_MAX = 300
IDLE_S = 8
PAGE = 1000
OK = {"outcome": "ok"}


class Reader:
    """Reads each committed job's record, output and list of input."""

    def __init__(self, client: Client) -> None:
        self.client = client

    def list_jobs(self, limit: int, **query: object) -> list[Json] | None:
        answer = self.client.cluster.ask(self.client.any_box(), "GET", "/v1/jobs", None, wait_s=3, limit=limit, **query)
        return list(json.loads(answer.body)) if outcome_of(answer) == OK else None

    def all_jobs(self) -> Iterator[Json]:
        query: Json = {}
        while True:
            (page,) = eventually(partial(self.page, query), SETTLE_S_MAX, "the jobs cannot be listed")
            yield from page
            if len(page) < PAGE:
                return
            query = {"before": page[-1]["position"]}

    def page(self, query: Json) -> list[list[Json]]:
        return [] if (jobs := self.list_jobs(PAGE, **query)) is None else [jobs]

    def read_input(self, job: str) -> Json:
        answer = self.client.cluster.ask(self.client.any_box(), "GET", "/v1/job/input", wait_s=5, id=job)
        tables = {
            table["name"]: table["results"] or [(it["name"].partition(".")[0], it["rows"]) for it in table["files"]]
            for table in answer.json().get("tables", [])
        }
        return outcome_of(answer) | {"tables": tables}

    def read(self, job: str, with_input: bool) -> bool:
        answers = [self.client.look(job), self.client.fetch(job, provisional="true")]
        if with_input:
            answers.append(self.client.record.perform("input", {"job": job}, partial(self.read_input, job)))
        return all(answer["outcome"] == "ok" for answer in answers)

    def is_ours(self, job: str) -> bool:
        """One machine asks for a job's input, since each such request is written to the log."""
        machine = self.client.machine
        return machine.all_segments[zlib.crc32(job.encode()) % len(machine.all_segments)] in machine.segments


class Standing(record.Crowd):
    def __init__(self, client: Client, span: Json) -> None:
        super().__init__(client, threading.Event())
        self.span, self.window_s, self.reader = span, span["window_s"], Reader(client)
        self.spools = {name: box.spool_dir / TABLE for name, box in client.machine.boxes.items()}
        self.is_operator = client.machine.all_segments[0] in client.machine.segments

    def post(self, kind: str, path: str, body: Json, about: Json | None = None) -> bool:
        def act() -> Json:
            return outcome_of(self.client.cluster.ask(self.client.any_box(), "POST", path, body))

        return bool(self.client.record.perform(kind, about or body, act)["outcome"] == "ok")

    def collect(self, box: str) -> None:
        """After a power cut it catches up. To send a file again would make up for one that the grid had lost."""
        done = {op.sent["name"] for op in self.client.record.earlier if op.kind == "deliver" and op.outcome == "ok"}
        lines: dict[str, str] = {}
        for file in workload.deliveries(box, self.segments[box], **self.span):
            content = workload.content_of(file)
            lines[file["name"]] = receipt_line(f"{file['name']}.csv", content)
            if file["name"] not in done:
                time.sleep(max(0, file["at"] - time.time()))
                self.client.record.perform("deliver", file, partial(self.hand_over, file, content, lines))
                self.spawn(partial(self.see_taken, file))

    def hand_over(self, file: Json, content: bytes, lines: dict[str, str]) -> Json:
        spool = self.spools[box_of(file["name"])]
        drops = [partial(drop, spool, f"{file['name']}.csv", content)]
        drops += [partial(drop, spool, f"{file['name']}.again.csv", content)] if random.random() < 0.02 else []
        for window, names in file["receipts"]:
            drops.append(partial(drop_receipt, spool, window_name(window), [lines[name] for name in names]))
        for act in random.sample(drops, len(drops)):
            act()
        return OK

    def is_in_spool(self, name: str) -> bool:
        """It looks twice, because a listing can miss a file that is being renamed."""
        spool = self.spools[box_of(name)]
        return any(f"{name}." in it for _ in range(2) for _, _, names in os.walk(spool) for it in names)

    def see_taken(self, file: Json) -> None:
        """A file that has left the spool has been acknowledged."""
        while self.is_in_spool(file["name"]):
            if self.stop.wait(0.1 if time.time() < file["at"] + 3 else 1):
                return
        self.client.record.perform("taken", {"name": file["name"]}, lambda: OK)
        while file["is_wrong"] and not self.stop.wait(random.uniform(0, self.window_s)) and not self.withdraw(file):
            pass

    def withdraw(self, file: Json) -> bool:
        (window,) = workload.rows_by_window(file)
        place = {"table": TABLE, "node": box_of(file["name"]), "window": window_name(window)}
        about = {"name": file["name"]}
        return self.post("withdraw", "/v1/table/withdraw", place | {"file": f"{file['name']}.csv"}, about)

    def load_lookup(self) -> bool:
        name, cluster = f"meters-{time.time_ns()}", self.client.cluster

        def act() -> Json:
            (path := cluster.folder / f"{name}.csv").write_bytes(workload.lookup_of(name, self.client.names))
            end = cluster.start("ingest", "--node", self.client.any_box(), "--table", "meters", path).wait()
            return {"outcome": "ok" if end.code == 0 else "unknown", "message": end.stderr}

        return bool(self.client.record.perform("lookup", {"name": name}, act)["outcome"] == "ok")

    def change_lookups(self) -> None:
        while not self.stop.wait(random.uniform(1, 4) * self.window_s):
            self.load_lookup()

    def ask_for_result(self, schedule: str, takes_provisional: bool, **query: object) -> Json:
        sent = {"schedule": schedule, "takes_provisional": takes_provisional} | query
        asked = query | {"schedule": schedule, "provisional": str(takes_provisional).lower(), "shares": "false"}
        return self.client.ask_for_job("result", sent, "GET", "/v1/result", None, **asked)

    def forecast(self) -> None:
        while not self.stop.wait(0.3):
            self.spawn(partial(self.ask_for_result, random.choice(["load", "load", "roll_up"]), random.random() < 0.6))

    def follow_jobs(self) -> None:
        seen: set[str] = set()
        while not self.stop.wait(0.5):
            for job in self.reader.list_jobs(40) or []:
                if job["state"] == "committed" and (name := job["job_id"]) not in seen:
                    seen.add(name)
                    self.spawn(partial(self.reader.read, name, self.reader.is_ours(name)))

    def analyse(self) -> None:
        """Jobs by hand, which can borrow a schedule's rows, also those of the open window."""
        for number in itertools.count():
            if self.stop.wait(random.uniform(0, 2) * self.window_s):
                return
            window = (int(time.time()) // self.window_s - random.randrange(3)) * self.window_s
            sql = random.choice([it["sql"] for it in workload.schedules(self.window_s)])
            job = f"analyst-{self.client.record.prefix}-{number}"
            request = {"job_id": job, "sql": sql, "windows": [window_name(window)], "provisional": True}
            self.client.ask_for_job("submit", request | {"job": job}, "POST", "/v1/jobs", request)

    def set_up(self) -> None:
        cluster, options = self.client.cluster, f"time_column = 'ts', window_seconds = {self.window_s}"
        tables = [f"{TABLE} ({workload.COLUMNS}) WITH ({options})"]
        tables.append(f"meters ({workload.LOOKUP_COLUMNS}) WITH (lookup = true)")
        requests = [("/v1/tables", {"statement": f"CREATE TABLE {table}"}) for table in tables]
        for path, body in requests:
            eventually(partial(self.post, "set up", path, body), SET_UP_S_MAX, f"{body} is refused", every_s=1)
        eventually(self.load_lookup, SET_UP_S_MAX, "the lookup table is refused", every_s=1)
        eventually(lambda: cluster.sources() == self.client.names, SET_UP_S_MAX, "not every box feeds the table")
        for schedule in workload.schedules(self.window_s):
            body = schedule | {"from": window_name(self.span["first"])}
            eventually(partial(self.post, "set up", "/v1/schedules", body), SET_UP_S_MAX, f"{body} is refused", 1)


class CloseStriker(Nemesis):
    """Strikes once while a window is open, and once about its close, where it often takes the leader."""

    def __init__(self, standing: Standing, s: int, seed: int) -> None:
        super().__init__(standing.client, s, seed, standing.stop)
        self.window_s = standing.window_s

    def run(self) -> None:
        while not self.stop.is_set():
            close = (time.time() // self.window_s + 1) * self.window_s
            for at in (self.dice.uniform(time.time(), close - 1), close + self.dice.uniform(-0.3, 0.6)):
                if not self.stop.wait(at - time.time()) and self.room() > 0 and self.dice.random() < 0.7:
                    self.strike(1)
            self.stop.wait(self.dice.uniform(1, 6))
            self.mend(sorted(self.broken))


def span_of(plan: record.Plan) -> Json:
    """It covers whole roll-ups."""
    window_s = plan.window_s or WINDOW_S_MIN
    step = window_s * workload.ROLL_UP_WINDOWS
    first = -(-int(plan.start) // step) * step
    return {"first": first, "end": first + max(1, int(plan.seconds) // step) * step, "window_s": window_s}


def load(client: Client, plan: record.Plan) -> None:
    standing = Standing(client, span_of(plan))
    for spool in standing.spools.values():
        spool.mkdir(parents=True, exist_ok=True)
        sync(spool.parent)
    if not any(op.kind == "standing" for op in client.record.earlier):
        if standing.is_operator:
            standing.set_up()
        client.record.perform("standing", standing.span, lambda: OK)
    loops: list[Callable[[], object]] = [partial(standing.collect, box) for box in standing.spools]
    loops += [standing.forecast, standing.follow_jobs, standing.analyse]
    loops += [standing.change_lookups] if standing.is_operator else []
    standing.stop.wait(standing.span["first"] - time.time())
    loops += [] if plan.seed is None else [CloseStriker(standing, plan.faulty, plan.seed).run]
    standing.run(standing.span["end"] + WINDOW_S_MIN, loops)


def verify(client: Client, operations: list[Operation]) -> Json:
    """Withdraws the last wrong files, waits for every window to be final, and reads every job again."""
    standing = Standing(client, next(op.sent for op in operations if op.kind == "standing"))
    span, reader = standing.span, standing.reader
    files = [op.sent for op in operations if op.kind == "deliver"]
    withdrawn = {op.sent["name"] for op in operations if op.kind == "withdraw" and op.outcome == "ok"}
    for file in files:
        eventually(lambda: not standing.is_in_spool(file["name"]), SETTLE_S_MAX, f"{file} stays in its spool")  # noqa: B023
        if file["is_wrong"] and file["name"] not in withdrawn:
            standing.withdraw(file)
    client.machine.meet("withdrawn")
    deadline = time.monotonic() + SETTLE_S_MAX
    # A roll-up is revised after what it reads, so it is asked for only once the others are final.
    for schedule in workload.schedules(standing.window_s):
        time.sleep(IDLE_S if "every_s" in schedule else 0)
        for start in range(span["first"], span["end"], schedule.get("every_s") or standing.window_s):
            while time.monotonic() < deadline:
                job = standing.ask_for_result(schedule["name"], True, window=window_name(start)).get("job")
                if job and not job["provisional"] and not job["later_rows"]:
                    break
                time.sleep(0.5)
    client.record.perform("settled", {}, lambda: OK)
    for schedule in workload.schedules(standing.window_s):
        for start in range(span["first"], span["end"], schedule.get("every_s") or standing.window_s):
            standing.ask_for_result(schedule["name"], True, window=window_name(start))
    client.machine.meet("settled")
    known = {op.got["job"]["job_id"] for op in operations if op.got.get("job", {}).get("state") == "committed"}
    listed = {job["job_id"] for job in reader.all_jobs() if job["state"] == "committed"}
    with ThreadPoolExecutor(4) as pool:
        ours = sorted(job for job in listed if reader.is_ours(job)) + sorted(known - listed)
        list(pool.map(lambda job: any(reader.read(job, True) for _ in range(3)), ours))
    return OK


def main() -> int:
    return record.run_step(__doc__, load, verify)
