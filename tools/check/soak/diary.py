"""What one machine has done and seen in a soak run, kept so that it outlasts a power cut."""

import json
import threading
import time
from contextlib import suppress
from pathlib import Path

from check.common.files import sync
from check.common.product import Json


def read(path: Path) -> list[Json]:
    notes = []
    for line in path.read_bytes().splitlines():
        # A power cut may have torn a line.
        with suppress(ValueError):
            notes.append(json.loads(line))
    return notes


def of_kind(notes: list[Json], kind: str) -> list[Json]:
    return [note for note in notes if note["kind"] == kind]


class Diary:
    def __init__(self, path: Path) -> None:
        self.path, self.lock = path, threading.Lock()
        self.append("\n")
        sync(path.parent)
        self.notes = read(path)

    def note(self, kind: str, **facts: object) -> None:
        note = {"kind": kind, "at": time.time(), **facts}
        with self.lock:
            self.append(f"{json.dumps(note)}\n")
            self.notes.append(note)

    def of(self, kind: str) -> list[Json]:
        return of_kind(self.notes, kind)

    def append(self, text: str) -> None:
        with self.path.open("a") as file:
            file.write(text)
        sync(self.path)
