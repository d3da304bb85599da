"""The record: one line of JSON when a client sends a request, and one when it hears back."""

import itertools
import json
import math
import os
import time
import uuid
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from check.common.product import Json

VERSION = 1


@dataclass
class Operation:
    kind: str
    machine: str
    began: float
    sent: Json
    ended: float
    """Infinite if the recorder stopped first."""
    got: Json

    @property
    def outcome(self) -> str:
        """`ok`, one of the API's kinds of error, or `unknown` if the request may or may not have taken effect."""
        return str(self.got.get("outcome", "unknown"))

    def __str__(self) -> str:
        clock = time.strftime("%H:%M:%S", time.gmtime(self.began)) + f"{self.began % 1:.3f}"[1:]
        sent = {key: value for key, value in self.sent.items() if key != "sql"}
        return f"{self.kind} from {self.machine} at {clock} {sent} -> {self.outcome} {self.got.get('message', '')}"


class Record:
    def __init__(self, path: Path, machine: str) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        # Synchronous, so that after a power cut the record has every request that may have been sent.
        self.file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT | os.O_DSYNC, 0o644)
        self.machine, self.prefix, self.numbers = machine, uuid.uuid4().hex[:8], itertools.count()
        self.earlier = read([path])

    def write(self, line: Json) -> None:
        # The leading line end parts this line from one that a power cut tore.
        os.write(self.file, f"\n{json.dumps(line)}".encode())

    def perform(self, kind: str, sent: Json, act: Callable[[], Json]) -> Json:
        number = f"{self.prefix}-{next(self.numbers)}"
        head = {"version": VERSION, "operation": number, "kind": kind, "machine": self.machine}
        self.write(head | {"began": time.time(), "sent": sent})
        got = act()
        self.write({"operation": number, "ended": time.time(), "got": got})
        return got


def read_outages(path: Path) -> list[Operation]:
    """What was done to whole machines from outside. Each line is `FROM_UNIX_S UNTIL_UNIX_S KIND MACHINE...`."""
    lines = [words for line in path.read_text().splitlines() if (words := line.split())]
    return [
        Operation("outage", "outside", float(began), {"action": kind, "machines": machines}, float(ended), {})
        for began, ended, kind, *machines in lines
    ]


def read(paths: Iterable[Path]) -> list[Operation]:
    """Merges records, in the order of sending."""
    operations: dict[str, Operation] = {}
    for text in (text for path in paths for text in path.read_text().splitlines() if text):
        try:
            line = json.loads(text)
        except json.JSONDecodeError:
            continue
        if "sent" in line:
            if line["version"] != VERSION:
                raise SystemExit(f"a record has the unknown version {line['version']}")
            operation = Operation(line["kind"], line["machine"], line["began"], line["sent"], math.inf, {})
            operations[line["operation"]] = operation
        else:
            operations[line["operation"]].ended, operations[line["operation"]].got = line["ended"], line["got"]
    return sorted(operations.values(), key=lambda operation: operation.began)
