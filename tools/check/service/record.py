"""Records a grid in service: collectors fill the spools, a schedule runs, and a forecaster and analysts ask for results.

With --faults, boxes also come back with a new spool, or with an old copy of theirs. On several machines, use it
as `record`, and give every machine's `verify` time to meet the others'.
"""

import itertools
import json
import random
import shutil
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from pathlib import Path

from check.clients import record
from check.clients.client import Client, outcome_of
from check.clients.history import Operation
from check.clients.nemesis import Nemesis
from check.common.files import drop, drop_receipt, receipt_line, sync
from check.common.product import Cluster, Json, Violation, eventually
from check.common.readings import ANALYST_SQL, HEADER, TABLE, TELLING_SQL, make
from check.service.promises import (
    SCHEDULE,
    WINDOW_S,
    pieces_lost,
    start_of,
    window_name,
)

FILE_S = 5
METERS = 400
ANALYSTS = 2
ANALYST_WINDOWS_MAX = 6
SETTLE_S_MAX = 90
IDLE_S = 3
OK = {"outcome": "ok"}


def copy_synced(source: Path, target: Path) -> None:
    shutil.copytree(source, target, dirs_exist_ok=True)
    for path in [*target.rglob("*"), target, target.parent]:
        sync(path)


def file_of(pieces: list[Json]) -> bytes:
    return f"{HEADER}\n".encode() + b"".join(make(piece).partition(b"\n")[2] for piece in pieces)


class Service(record.Crowd):
    def __init__(self, client: Client, plan: record.Plan) -> None:
        super().__init__(client, threading.Event())
        self.first = int(plan.start) // WINDOW_S * WINDOW_S
        self.end = self.first + int(plan.seconds) // WINDOW_S * WINDOW_S
        self.spools = {name: box.spool_dir / TABLE for name, box in client.machine.boxes.items()}
        self.locks = {name: threading.Lock() for name in self.spools}

    def collect(self, box: str) -> None:
        """Some boxes' files cross the windows' ends. Every collector vouches for each window, whatever its box has lost."""
        turn = self.client.names.index(box)
        # After a power cut it catches up. To send a file again would make up for one that the grid had lost.
        done = [op.sent for op in self.client.record.earlier if op.kind == "spool" and op.outcome == "ok"]
        lines: defaultdict[int, list[str]] = defaultdict(list)
        for start, end in pairwise([*range(self.first - FILE_S + turn % 4 // 2, self.end, FILE_S), self.end]):
            time.sleep(max(0, end - time.time()))
            cuts = [start, *(at for at in range(start + 1, end) if at % WINDOW_S == 0), end]
            shape = {"meters": METERS, "segment": self.segments[box]}
            pieces = [shape | {"name": f"{box}-{span[0]}", "span": span} for span in pairwise(cuts)]
            name, content = f"{start}.csv", file_of(pieces)
            for at in cuts[:-1]:
                lines[at // WINDOW_S * WINDOW_S].append(receipt_line(name, content))
            ended = [at - WINDOW_S for at in cuts[1:] if at % WINDOW_S == 0 and at > self.first]
            receipts = {window_name(window): lines.pop(window) for window in ended}
            sent = {"box": box, "name": name, "pieces": pieces, "receipts": receipts}
            if not any((it["box"], it["name"]) == (box, sent["name"]) for it in done):
                self.client.record.perform("spool", sent, partial(self.hand_over, sent, content, turn % 3 == 0))

    def hand_over(self, sent: Json, content: bytes, is_receipt_first: bool) -> Json:
        spool = self.spools[sent["box"]]
        drops = [partial(drop, spool, sent["name"], content)]
        drops += [partial(drop_receipt, spool, window, lines) for window, lines in sent["receipts"].items()]
        with self.locks[sent["box"]]:
            for act in reversed(drops) if is_receipt_first else drops:
                act()
        return OK

    def closed_windows(self) -> list[str]:
        return [window_name(start) for start in range(self.first, min(self.end, int(time.time()) - WINDOW_S), WINDOW_S)]

    def forecast(self) -> None:
        while not self.stop.wait(0.3):
            window = random.choice([None, *self.closed_windows()[-4:]])
            self.spawn(partial(self.client.result, SCHEDULE, window, random.random() < 0.6))

    def analyse(self, analyst: int) -> None:
        for number in itertools.count(analyst):
            if self.stop.wait(0.5):
                return
            job, sql = f"analyst{analyst}-{self.client.record.prefix}-{number}", ANALYST_SQL[number % len(ANALYST_SQL)]
            windows = self.closed_windows()[-ANALYST_WINDOWS_MAX:]
            request = {"job_id": job, "sql": sql, "windows": windows, "provisional": random.random() < 0.8}
            if windows and "job" in self.client.ask_for_job(
                "submit", request | {"job": job}, "POST", "/v1/jobs", request
            ):
                while (
                    not self.stop.wait(0.1)
                    and self.client.look(job).get("job", {}).get("state", "running") == "running"
                ):
                    pass
                self.client.fetch(job, provisional="true")


class SpoolLoser(Nemesis):
    """A box that is down may come back with an empty spool, or with the one that it had when it was last down."""

    def __init__(self, service: Service, s: int, seed: int) -> None:
        super().__init__(service.client, s, seed, service.stop)
        self.service = service

    def mend(self, names: list[str]) -> None:
        for box in (box for box in names if self.broken[box] in ("kill", "wipe")):
            spool, backup = self.service.spools[box], self.cluster.folder / "backups" / box
            with self.service.locks[box]:
                if self.broken[box] == "wipe" or self.dice.random() < 1 / len(names):
                    sent: Json = {"box": box, "files": sorted(path.name for path in spool.rglob("*") if path.is_file())}
                    sent["is_restored"] = backup.exists() and self.dice.random() < 0.5
                    self.record.perform("lose", sent, partial(self.replace, spool, backup, sent))
                elif not backup.exists():
                    copy_synced(spool, backup)
        super().mend(names)

    @staticmethod
    def replace(spool: Path, backup: Path, sent: Json) -> Json:
        shutil.rmtree(spool)
        spool.mkdir()
        sync(spool.parent)
        if sent["is_restored"]:
            copy_synced(backup, spool)
        return OK


def open_service(service: Service) -> None:
    client, cluster = service.client, service.client.cluster
    cluster.create_table(f"WITH (window_seconds = {WINDOW_S})")
    eventually(lambda: cluster.sources() == client.names, SETTLE_S_MAX, "not every box feeds the table")
    (sql := cluster.folder / "schedule.sql").write_text(TELLING_SQL[0])
    cluster.run("schedule", "set", "--name", SCHEDULE, "--sql", sql, "--from", window_name(service.first))
    client.record.perform("schedule", {"first": service.first, "end": service.end}, lambda: OK)


def load(client: Client, plan: record.Plan) -> None:
    service = Service(client, plan)
    for spool in service.spools.values():
        spool.mkdir(parents=True, exist_ok=True)
        sync(spool.parent)
    if not any(op.kind == "schedule" for op in client.record.earlier):
        open_service(service)
    service.stop.wait(service.first - FILE_S - time.time())
    analysts = range(ANALYSTS) if client.machine.is_alone else client.machine.segments[:1]
    loops: list[Callable[[], object]] = [partial(service.collect, box) for box in service.spools]
    loops += [service.forecast, *(partial(service.analyse, analyst) for analyst in analysts)]
    loops += [] if plan.seed is None else [SpoolLoser(service, plan.faulty, plan.seed).run]
    # The last window's first result is due before the cluster is restarted.
    service.run(service.end + WINDOW_S, loops)


def list_jobs(cluster: Cluster) -> list[Json]:
    return list(json.loads(cluster.run("job", "list", "--json", "--limit", 1000)))


def wait_until_idle(cluster: Cluster) -> Json:
    """No machine knows what the others have lost, and so which windows are about to become final."""

    def is_idle() -> bool:
        before = list_jobs(cluster)
        time.sleep(IDLE_S)
        return len(list_jobs(cluster)) == len(before) and all(job["state"] != "running" for job in before)

    try:
        eventually(is_idle, SETTLE_S_MAX, "jobs are still being run")
    except Violation as violation:
        # This fails the record, but the other promises can still be judged.
        return {"outcome": "hung", "message": str(violation)}
    return OK


def verify(client: Client, operations: list[Operation]) -> Json:
    """Sends the lost receipts and half of the lost files again, gives up the others, and reads every result."""
    cluster, machine = client.cluster, client.machine
    span = next(op.sent for op in operations if op.kind == "schedule")
    pieces = [piece for op in operations if op.kind == "spool" for piece in op.sent["pieces"]]
    losers = sorted({op.sent["box"] for op in operations if op.kind == "lose"})

    def read_all(lost: set[str], are_given_up: bool = False) -> None:
        """Waits for each window to have a result with all of ours that is not lost, and a final one if it can."""
        deadline = time.monotonic() + SETTLE_S_MAX
        for start in reversed(range(span["first"], span["end"], WINDOW_S)):
            own = {piece["name"] for piece in pieces if start <= piece["span"][0] < start + WINDOW_S}
            while True:
                got = client.result(SCHEDULE, window_name(start), True)
                lacking = own - set(got.get("output", {}).get("files", []))
                is_final = "job" in got and not got["job"]["provisional"]
                lacks_others = set(got.get("job", {}).get("missing_boxes", [])) - machine.boxes.keys()
                is_at_best = lacking <= lost and (lacking or lacks_others)
                if is_final or (is_at_best and not are_given_up) or time.monotonic() > deadline:
                    break
                if not lacking or (are_given_up and lacking <= lost):
                    accept_new_spools(start)
                time.sleep(0.5)

    def accept_new_spools(start: int) -> None:
        """A receipt from a lost spool's successor needs an operator's word. This one excuses no missing piece."""
        answer = cluster.ask(client.any_box(), "GET", "/v1/feeds", table=TABLE)
        for feed in json.loads(answer.body) if outcome_of(answer) == OK else []:
            doubts = (gap for gap in feed["gaps"] if "has a new spool" in gap["reason"])
            if feed["node"] in losers and any(start_of(it["from"]) <= start < start_of(it["to"]) for it in doubts):
                accept = partial(declare_lost, feed["node"], "--window", window_name(start))
                client.record.perform("accept", {"box": feed["node"], "start": start}, accept)

    def send(sent: Json) -> Json:
        drop(machine.boxes[sent["box"]].spool_dir / TABLE, sent["name"], file_of(sent["pieces"]))
        return OK

    def declare_lost(box: str, *which: str) -> Json:
        end = cluster.start("table", "declare-lost", "--table", TABLE, "--node", box, *which).wait()
        return {"outcome": "ok" if end.code == 0 else "unknown", "message": end.stderr}

    # Only those that a spool lost. Any other would make up for one that the grid had lost.
    lost_names = {(op.sent["box"], name) for op in operations if op.kind == "lose" for name in op.sent["files"]}
    for sent in (op.sent for op in operations if op.kind == "spool"):
        for window, lines in sent["receipts"].items():
            if (sent["box"], f"{window}.receipt") in lost_names:
                drop_receipt(machine.boxes[sent["box"]].spool_dir / TABLE, window, lines)
    read_all(pieces_lost(operations, losers))
    resent, gone = pieces_lost(operations, losers[::2]), pieces_lost(operations, losers[1::2])
    for op in (op for op in reversed(operations) if op.kind == "spool" and op.sent["box"] not in losers[1::2]):
        if op.sent["pieces"][0]["name"] in resent or random.random() < 0.05:
            client.record.perform("spool", op.sent, partial(send, op.sent))
    read_all(gone)
    if not machine.is_alone:
        machine.meet("resent")
        client.record.perform("idle", {}, partial(wait_until_idle, cluster))
        read_all(gone)
    client.record.perform("settled", {"but": losers[1::2]}, lambda: OK)
    machine.meet("settled")
    for box in losers[1::2]:
        client.record.perform("declare", {"box": box}, partial(declare_lost, box))
    read_all(gone, are_given_up=True)
    for job in list_jobs(cluster):
        if client.look(job["job_id"], wait_ms=10_000).get("job", {}).get("state") == "committed":
            client.fetch(job["job_id"], provisional="true")
    return OK | {"audit": cluster.run("audit", "log", "--limit", 1000).splitlines()}


def main() -> int:
    return record.run_step(__doc__, load, verify)
