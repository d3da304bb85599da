"""Runs concurrent clients on a cluster that is up, and records all that they send and get. `judge` checks it.

On several machines, run it on each with --only-segment and the same --start. After a power cut, run the same again.
"""

import argparse
import itertools
import random
import socket
import threading
import time
import tomllib
import uuid
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from check.clients import history
from check.clients.client import Client
from check.clients.machine import Machine
from check.clients.nemesis import Nemesis
from check.common.product import Json, eventually
from check.common.readings import TELLING_SQL

# Windows and job IDs follow the clock, so that recorders on different machines meet without speaking.
WINDOW_S = 6
JOB_PERIOD_S = 1.5
RACES_AT_ONCE_MAX = 4
FILES_PER_S = 15
START_S_MAX = 120
VERIFY_S_MAX = 120


def window_at(unix_s: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%MZ", time.gmtime(unix_s // WINDOW_S % 1_000_000 * 900))


@dataclass(frozen=True)
class Plan:
    start: float
    seconds: float
    seed: int | None
    """Without one, no box is struck from here."""
    faulty: int
    window_s: int | None


class Crowd:
    """Clients that work side by side until they are stopped."""

    def __init__(self, client: Client, stop: threading.Event) -> None:
        self.client, self.stop = client, stop
        self.segments = {box.name: box.segment for box in client.cluster.boxes().values()}
        # Ample, so that a request to a paused box holds up no other.
        self.pool = ThreadPoolExecutor(256)
        self.errors: list[BaseException] = []

    def spawn(self, work: Callable[[], object]) -> None:
        def guarded() -> None:
            try:
                work()
            except Exception as error:  # noqa: BLE001 - raised again by run()
                self.errors.append(error)
                self.stop.set()

        if not self.stop.is_set():
            self.pool.submit(guarded)

    def follow_the_lead(self) -> None:
        while not self.stop.wait(1):
            self.client.ask_for_leader()

    def run(self, until: float, loops: list[Callable[[], object]]) -> None:
        for loop in [*loops, self.follow_the_lead]:
            self.spawn(loop)
        try:
            self.stop.wait(until - time.time())
        finally:
            self.stop.set()
            self.pool.shutdown()
        if self.errors:
            raise self.errors[0]


class Load(Crowd):
    def __init__(self, client: Client, stop: threading.Event) -> None:
        super().__init__(client, stop)
        self.files: deque[tuple[str, str, str, Json]] = deque(maxlen=50)
        self.jobs: list[tuple[str, str, str]] = []
        self.places = threading.Semaphore(RACES_AT_ONCE_MAX)

    def content_for(self, box: str) -> Json:
        return {"name": f"f{uuid.uuid4().hex[:12]}", "meters": random.randint(1, 40), "segment": self.segments[box]}

    def offer_files(self) -> None:
        machine = self.client.machine
        while not self.stop.wait(random.expovariate(FILES_PER_S / (1 if machine.is_alone else 2))):
            box, roll = self.client.any_box(), random.random()
            content = self.content_for(box)
            offers = [(box, window_at(time.time()), f"{content['name']}.csv", content)]
            if roll < 0.1 and self.files:
                offers = [random.choice(list(self.files))]
            elif roll < 0.15 and self.files:
                box, window, name, _ = random.choice(list(self.files))
                offers = [(box, window, name, self.content_for(box))]
            elif roll < 0.25:
                offers.append((*offers[0][:3], random.choice([content, self.content_for(box)])))
            self.files.extend(offers)
            for offer in offers:
                self.spawn(partial(self.client.ingest, *offer, is_by_command=random.random() < 0.1))

    def race(self, number: int) -> None:
        """Several boxes get one ID at once, while its window is still filling."""
        job, window = f"job-{number}", window_at(number * JOB_PERIOD_S - 0.5)
        sql, other_sql = (TELLING_SQL[(number + turn) % len(TELLING_SQL)] for turn in range(2))
        other_window = window_at(number * JOB_PERIOD_S - WINDOW_S - 0.5)
        rivals = [(sql, window), (sql, window), (other_sql, window), (sql, other_window)][: random.randint(2, 4)]
        random.shuffle(rivals)
        try:
            for box, rival in zip(random.sample(self.client.names * 2, len(rivals)), rivals):
                self.spawn(partial(self.client.submit, box, job, *rival))
                self.jobs.append((job, *rival))
            if random.random() < 0.1:
                time.sleep(random.uniform(0, 0.3))
                self.spawn(partial(self.client.cancel, job))
            for rival in dict.fromkeys(rivals):
                if self.client.run(job, *rival)["outcome"] != "id_taken":
                    break
        finally:
            self.places.release()

    def start_races(self) -> None:
        for number in itertools.count(int(time.time() / JOB_PERIOD_S) + 1):
            if self.stop.wait(number * JOB_PERIOD_S - time.time()):
                return
            if self.places.acquire(blocking=False):
                self.spawn(partial(self.race, number))

    def revisit_jobs(self) -> None:
        while not self.stop.wait(0.05):
            if self.jobs:
                job, sql, window = random.choice(self.jobs if random.random() < 0.3 else self.jobs[-6:])
                requests: list[Callable[[], Json]] = [
                    partial(self.client.look, job),
                    partial(self.client.look, job, wait_ms=500),
                    partial(self.client.fetch, job),
                    partial(self.client.fetch, job, offset=random.randint(1, 30)),
                    partial(self.client.submit, self.client.any_box(), job, sql, window),
                    self.client.count_files,
                ]
                self.spawn(random.choice(requests))


def verify(client: Client, operations: list[history.Operation]) -> Json:
    """Runs every known job again, and a new one on every window. Whether they came out right is for the checker."""
    jobs = {op.sent["job"]: op.got["job"] for op in operations if "job" in op.got}
    windows = {op.sent["window"] for op in operations if op.kind == "ingest" and op.outcome == "ok"}
    prefix = f"verify-{uuid.uuid4().hex[:8]}"
    wanted = [(name, job["sql"], job["windows"][0]) for name, job in jobs.items()]
    wanted += [(f"{prefix}-{window}", TELLING_SQL[0], window) for window in sorted(windows)]
    deadline = time.monotonic() + VERIFY_S_MAX + len(wanted)

    def insist(job: str, sql: str, window: str) -> None:
        # Looking first shows a lost commit, which a submission would make anew.
        while client.look(job)["outcome"] == "unknown" and time.monotonic() < deadline:
            time.sleep(0.5)
        while client.run(job, sql, window)["outcome"] == "unknown" and time.monotonic() < deadline:
            time.sleep(0.5)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda arguments: insist(*arguments), wanted))
    print(f"re-read {len(jobs)} jobs and {len(windows)} windows")
    return {"outcome": "ok"}


def load(client: Client, plan: Plan) -> None:
    if not any(op.kind == "ingest" for op in client.record.earlier):
        client.cluster.create_table()
    crowd = Load(client, threading.Event())
    faults = [] if plan.seed is None else [Nemesis(client, plan.faulty, plan.seed, crowd.stop).run]
    crowd.stop.wait(plan.start - time.time())
    crowd.run(plan.start + plan.seconds, [crowd.offer_files, crowd.start_races, crowd.revisit_jobs, *faults])


def run_step(
    description: str | None,
    load: Callable[[Client, Plan], None],
    verify: Callable[[Client, list[history.Operation]], Json],
) -> int:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("step", choices=["load", "verify"], help="verify re-reads all that the record acknowledges")
    parser.add_argument("program", type=Path)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--record", type=Path, required=True, help="one for each machine; both steps append to it")
    parser.add_argument("--machine", default=socket.gethostname(), help="names this machine's clock")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--faults", type=int, metavar="SEED", help="break this machine's boxes too")
    parser.add_argument("--window-seconds", type=int, help="for `record-standing`: a multiple of 5 [default: 10]")
    several = parser.add_argument_group("on several machines, each with a copy of a folder from `cluster init --hosts`")
    several.add_argument("--only-segment", type=int, nargs="*", help="`load` starts these here; none for mere clients")
    several.add_argument("--start", type=float, metavar="UNIX_S", help="a time by which all boxes will be up")
    several.add_argument("--faulty", type=int, help="this machine's share of s")
    args = parser.parse_args()

    machine = Machine(args.program.resolve(), args.cluster.resolve(), args.only_segment)
    record = history.Record(args.record, args.machine)
    client = Client(machine, record)
    if args.step == "verify":
        record.perform("verify", {}, lambda: verify(client, record.earlier))
        return 0
    s = tomllib.loads((args.cluster / "grid.toml").read_text())["policy"]["faults_max"]
    grid = {"s": s, "segments": {box.name: box.segment for box in machine.grid.boxes().values()}}
    grid |= {"own": sorted(machine.boxes), "are_faults_recorded": machine.is_alone and args.faults is not None}
    record.perform("grid", grid, lambda: {"outcome": "ok"})
    if args.only_segment:
        record.perform("up", {"boxes": sorted(machine.boxes)}, machine.start_boxes)
    eventually(lambda: client.ask_for_leader()["leader"], START_S_MAX, "the grid has no leader")
    load(client, Plan(args.start or time.time(), args.seconds, args.faults, args.faulty or s, args.window_seconds))
    return 0


def main() -> int:
    return run_step(__doc__, load, verify)
