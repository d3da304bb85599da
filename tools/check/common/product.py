"""The program, as a user meets it: its commands, its HTTP API and the files that the manual describes."""

import hashlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.parse
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from check.common.readings import SCHEMA, TABLE

CHECK = Path(__file__).resolve().parent.parent / "run"
Json = dict[str, Any]
T = TypeVar("T")
MENDS = {"kill": "restart", "wipe": "restart", "pause": "resume", "slow": "heal", "cut": "heal"}
NAMESPACES_VARIABLE = "XORCAST_CHECK_NAMESPACES"
COMMAND_S_MAX = 150.0
HUNG = -1
"""Stands for the exit code of a command that had to be ended."""


class Violation(Exception):
    """The product did not do what it promises."""


def require(condition: object, complaint: str) -> None:
    if not condition:
        raise Violation(complaint)


def sha256(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def eventually(probe: Callable[[], T | None], seconds_max: float, complaint: str, every_s: float = 0.1) -> T:
    deadline = time.monotonic() + seconds_max
    while not (found := probe()):
        require(time.monotonic() < deadline, f"after {seconds_max:g} s, {complaint}")
        time.sleep(every_s)
    return found


@dataclass(frozen=True)
class Exit:
    code: int
    stdout: str
    stderr: str

    def __str__(self) -> str:
        return "it hung" if self.code == HUNG else f"exit code {self.code}: {self.stderr.strip()[-600:]}"


class Command:
    def __init__(self, words: Iterable[object]) -> None:
        self.words = [str(word) for word in words]
        # Boxes inherit Python's disregard of SIGXFSZ, so that a limit on their files' size acts as a full disk.
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(self.words, stdout=pipe, stderr=pipe, text=True, restore_signals=False)

    def is_running(self) -> bool:
        return self.process.poll() is None

    def wait(self, seconds_max: float = COMMAND_S_MAX) -> Exit:
        try:
            stdout, stderr = self.process.communicate(timeout=seconds_max)
        except subprocess.TimeoutExpired:
            self.process.kill()
            return Exit(HUNG, *self.process.communicate())
        return Exit(self.process.returncode, stdout, stderr)

    def succeed(self) -> str:
        end = self.wait()
        require(end.code == 0, f"{' '.join(self.words[1:3])}: {end}")
        return end.stdout


@dataclass(frozen=True)
class Box:
    name: str
    segment: int
    pid: int | None
    api: str
    data_dir: Path
    spool_dir: Path


@dataclass(frozen=True)
class Answer:
    status: int
    """0 if no answer came."""
    body: bytes
    is_whole: bool

    def json(self) -> Json:
        return json.loads(self.body) if self.is_whole and self.body.startswith(b"{") else {}


class Cluster:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder

    def start(self, *words: object) -> Command:
        is_wired = words[0] == "cluster" and NAMESPACES_VARIABLE in os.environ
        stand_in = [CHECK, "wires", "stand-in"] if is_wired else []
        return Command([*stand_in, self.program, *words, "--cluster", self.folder])

    def run(self, *words: object) -> str:
        return self.start(*words).succeed()

    def create_table(self, options: str = "") -> None:
        (self.folder / "schema.sql").write_text(SCHEMA + options)
        self.run("table", "create", "--schema", self.folder / "schema.sql")

    def ingest(self, box: str, window: str, *files: Path) -> Command:
        return self.start("ingest", "--node", box, "--table", TABLE, "--window", window, *files)

    def boxes(self) -> dict[str, Box]:
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        return {
            n["name"]: Box(n["name"], n["segment"], n["pid"], n["api"], Path(n["data_dir"]), Path(n["spool_dir"]))
            for n in nodes
        }

    def status(self) -> Json:
        status: Json = json.loads(self.run("status", "--json"))
        return status

    def sources(self) -> list[str]:
        feeds = self.run("table", "feeds", "--table", TABLE).splitlines()
        return [line.split()[0] for line in feeds if not line.startswith(" ")]

    def log(self, box: str) -> Path:
        return self.folder / "logs" / f"{box}.log"

    def fault(self, action: str, names: Iterable[str]) -> None:
        self.run("cluster", "fault", action, *names)

    def strike(self, action: str, victims: Sequence[Box], at_the_instant: Callable[[], T]) -> T:
        """Freezes the victims first, because a phase can be over in the time that a command takes to start."""
        for victim in victims:
            assert victim.pid
            os.kill(victim.pid, signal.SIGSTOP)
        seen = at_the_instant()
        self.fault(action, [victim.name for victim in victims])
        if action == "cut":
            self.fault("resume", [victim.name for victim in victims])
        return seen

    def ask(
        self, box: str, method: str, path: str, body: Json | bytes | None = None, *, wait_s: float = 15, **query: object
    ) -> Answer:
        token = (self.folder / "admin.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        api = urllib.parse.urlsplit(self.boxes()[box].api)
        connection = http.client.HTTPConnection(api.netloc, timeout=wait_s)
        if api.scheme == "https":
            trust = ssl.create_default_context(cafile=self.folder / "api.crt")
            connection = http.client.HTTPSConnection(api.netloc, timeout=wait_s, context=trust)
        try:
            content = json.dumps(body).encode() if isinstance(body, dict) else body
            connection.request(method, f"{path}?{urllib.parse.urlencode(query)}", content, headers)
            response = connection.getresponse()
            try:
                return Answer(response.status, response.read(), True)
            except http.client.IncompleteRead as cut:
                return Answer(response.status, cut.partial, False)
        except (OSError, http.client.HTTPException) as error:
            return Answer(0, repr(error).encode(), False)
        finally:
            connection.close()
