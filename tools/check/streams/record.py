"""Records senders that write by HTTP and through a broker, loads of history, and clients that read the results.

With --faults, senders also hang up and go back to rows that they have sent, and the broker and its collector are ended.
It runs on one machine.
"""

import csv
import itertools
import json
import random
import tempfile
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from check.clients import record
from check.clients.client import Client
from check.clients.history import Operation
from check.clients.nemesis import Nemesis
from check.common.product import Json
from check.service.promises import window_name
from check.streams.broker import Broker
from check.streams.promises import (
    HISTORY,
    METERS,
    STREAMS,
    WINDOW_S,
    may_have_lost_rows,
)

OPTIONS = f"window_seconds = {WINDOW_S}, lateness_seconds = 0, silence_seconds = {WINDOW_S}"
"""With so long a silence, no gap gives a lost write away."""
WRITE_WAIT_S = 2
HANG_UP_SHARE = 0.1
SETTLE_S_MAX = 90
OK = {"outcome": "ok"}


def rows(name: str, seconds: range) -> bytes:
    times = [window_name(second) for second in seconds]
    return ("name,meter,ts\n" + "".join(f"{name},{meter},{ts}\n" for ts in times for meter in range(METERS))).encode()


def counts_in(output: str) -> dict[str, int]:
    return {key: int(count) for key, count in (line.split(",") for line in output.splitlines()[1:])}


def read(client: Client, table: str, window: int) -> Json:
    def act() -> Json:
        with tempfile.TemporaryDirectory() as folder:
            output, report = Path(folder) / "output.csv", Path(folder) / "report.json"
            options = ["--window", window_name(window), "--provisional", "--output", output, "--report", report]
            end = client.cluster.start("schedule", "result", "--name", table, *options).wait()
            if end.code:
                return {"outcome": "unknown", "message": end.stderr}
            found = counts_in(output.read_text())
            counts = [found.get(window_name(second), 0) for second in range(window, window + WINDOW_S)]
            return OK | {"counts": counts, "is_final": not json.loads(report.read_text())["provisional"]}

    return client.record.perform("read", {"table": table, "window": window}, act)


def count_loads(client: Client) -> Json:
    def act() -> Json:
        sql = f"SELECT name, count(*) FROM {HISTORY} WHERE ts >= '1970-01-01' AND ts < '1970-01-02' GROUP BY 1"
        end = client.cluster.start("sql", "--provisional", sql).wait()
        return {"outcome": "unknown", "message": end.stderr} if end.code else OK | {"counts": counts_in(end.stdout)}

    return client.record.perform("count", {}, act)


def read_all(client: Client, span: Json, tables_to_await: set[str]) -> None:
    deadline = time.monotonic() + SETTLE_S_MAX
    for table, window in itertools.product(STREAMS, range(span["first"], span["end"], WINDOW_S)):
        while not read(client, table, window).get("is_final") and table in tables_to_await:
            if time.monotonic() > deadline:
                break
            time.sleep(0.5)


class Senders(record.Crowd):
    def __init__(self, client: Client, plan: record.Plan, broker: Broker) -> None:
        super().__init__(client, threading.Event())
        self.first = int(plan.start) // WINDOW_S * WINDOW_S
        self.end = self.first + int(plan.seconds) // WINDOW_S * WINDOW_S
        self.broker, self.has_faults = broker, plan.seed is not None

    def write(self, table: str, box: str, seconds: range, wait_s: float) -> Json:
        if table == "by_broker":
            return self.broker.publish(rows(table, seconds))
        body = json.dumps(list(csv.DictReader(rows(table, seconds).decode().splitlines()))).encode()
        ack, ask = table.removeprefix("by_"), self.client.cluster.ask
        answer = ask(box, "POST", "/v1/write", body, wait_s=wait_s, table=table, source="north", ack=ack)
        return OK if answer.status in (202, 204) else {"outcome": "unknown", "message": answer.body.decode()}

    def send(self, table: str) -> None:
        """Every second's rows, in order, until one is past the last close. After a failure it draws another box."""
        # A few, so that most records have none wiped under it.
        boxes = self.client.names[1::3] if table == "by_box" else self.client.names
        box, second = random.choice(boxes), self.first
        while second <= self.end and time.time() < self.end + SETTLE_S_MAX and not self.errors:
            time.sleep(max(0.05, second - time.time()))
            seconds = range(second, min(second + random.randint(0, 15), int(time.time()), self.end) + 1)
            hangs_up = self.has_faults and random.random() < HANG_UP_SHARE
            wait_s = random.uniform(0.001, 0.05) if hangs_up else WRITE_WAIT_S
            box = self.broker.box if table == "by_broker" else box
            sent = {"table": table, "box": box, "seconds": [seconds.start, seconds.stop]}
            got = self.client.record.perform("write", sent, partial(self.write, table, box, seconds, wait_s))
            if hangs_up or got["outcome"] != "ok":
                box, second = random.choice(boxes), max(self.first, second - hangs_up * random.randint(0, 12))
            else:
                second = seconds.stop

    def load_history(self) -> None:
        """Into a table without a key, so that a row which counts twice shows. Some loads are repeated."""

        def act(name: str) -> Json:
            with tempfile.TemporaryDirectory() as folder:
                files = {Path(folder) / f"{second}.csv": second for second in (0, 3600)}
                for path, second in files.items():
                    path.write_bytes(rows(name, range(second, second + 1)))
                end = self.client.cluster.start("load", "--table", HISTORY, *files).wait()
            return {"outcome": "unknown", "message": end.stderr} if end.code else OK

        number = 0
        while not self.stop.wait(1):
            self.client.record.perform("load", {"name": f"load{number}"}, partial(act, f"load{number}"))
            number += random.random() < 0.7

    def watch(self) -> None:
        while not self.stop.wait(0.3):
            closed = range(self.first, min(self.end, int(time.time()) - WINDOW_S + 1), WINDOW_S)
            if closed:
                self.spawn(partial(read, self.client, random.choice(STREAMS), random.choice(closed[-3:])))

    def watch_history(self) -> None:
        while not self.stop.wait(1):
            count_loads(self.client)

    def interrupt(self) -> None:
        while not self.stop.wait(random.uniform(1, 6)):
            name = random.choice(sorted(self.broker.processes))
            self.client.record.perform("interrupt", {"name": name}, partial(self.broker.interrupt, name))


def create_tables(senders: Senders) -> None:
    cluster, columns = senders.client.cluster, "name VARCHAR, meter INTEGER, ts TIMESTAMP"
    (sql := cluster.folder / "statement.sql").write_text(f"CREATE TABLE {HISTORY} ({columns})")
    cluster.run("table", "create", "--schema", sql)
    for table in STREAMS:
        sql.write_text(f"CREATE TABLE {table} ({columns}, PRIMARY KEY (meter, ts)) WITH ({OPTIONS})")
        cluster.run("table", "create", "--schema", sql)
        sql.write_text(f"SELECT ts, count(*) FROM {table} GROUP BY 1")
        cluster.run("schedule", "set", "--name", table, "--sql", sql, "--from", window_name(senders.first))


def load(client: Client, plan: record.Plan) -> None:
    broker = Broker(client.cluster, client.machine.boxes[client.names[0]], "by_broker")
    try:
        broker.await_subscription()
        senders = Senders(client, plan, broker)
        create_tables(senders)
        client.record.perform("streams", span := {"first": senders.first, "end": senders.end}, lambda: OK)
        loops: list[Callable[[], object]] = [partial(senders.send, table) for table in STREAMS]
        loops += [senders.load_history, senders.watch, senders.watch_history]
        nemesis = Nemesis(client, plan.faulty, plan.seed or 0, senders.stop)
        senders.run(senders.end, loops + ([nemesis.run, senders.interrupt] if senders.has_faults else []))
        # The broker may still have messages.
        read_all(client, span, set() if broker.box in nemesis.wiped else {"by_broker"})
    finally:
        for name in broker.processes:
            broker.end(name)


def verify(client: Client, operations: list[Operation]) -> Json:
    span = next(op.sent for op in operations if op.kind == "streams")
    read_all(client, span, set(STREAMS) - may_have_lost_rows(operations))
    count_loads(client)
    return OK | {"feeds": {table: client.cluster.run("table", "feeds", "--table", table) for table in STREAMS}}


def main() -> int:
    return record.run_step(__doc__, load, verify)
