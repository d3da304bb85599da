"""Runs a check with each box in a network namespace of its own, over real UDP multicast and HTTPS.

`wires around SEGMENTS BOXES_EACH COMMAND...` makes the namespaces. Inside, `wires stand-in` stands in for `xorcast cluster
up`, `down` and `fault`, which know only emulated segments. Needs root, iproute2 and nftables.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from namespaces import Segments

from check.common.product import NAMESPACES_VARIABLE, Cluster, Command, Json, eventually

THROTTLE = "while kill -STOP $0; do sleep 0.09; kill -CONT $0; sleep 0.01; done"
FILTER = """flush ruleset
table ip check {{
  chain in {{ type filter hook input priority 0; meta l4proto udp {arriving}; }}
  chain out {{ type filter hook output priority 0; meta l4proto udp {leaving}; }}
}}"""
START_S_MAX = 60


def pin_neighbours(segments: Segments) -> None:
    """All namespaces share one limit of 1,024 learnt neighbours, which 2 x 25 boxes would pass."""

    def mac(box: int) -> str:
        return f"02:00:00:00:{box // 256:02x}:{box % 256:02x}"

    for box in segments.boxes():
        fellows = [it for it in segments.boxes() if it // segments.boxes_each == box // segments.boxes_each]
        lines = [f"link set eth0 address {mac(box)}"]
        lines += [f"neigh replace {segments.address(it)} lladdr {mac(it)} dev eth0 nud permanent" for it in fellows]
        subprocess.run(segments.inside(box, "ip -batch -"), input="\n".join(lines), text=True, check=True)


def is_running(pid: int) -> bool:
    """Until its last thread has ended, a process holds its files and their locks."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
        return "State:\tZ" not in status or "Threads:\t1\n" not in status
    except (FileNotFoundError, ProcessLookupError):
        return False


def end(pids: Sequence[int | None]) -> None:
    for pid in filter(None, pids):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    eventually(lambda: not any(map(is_running, filter(None, pids))), START_S_MAX, "a killed box still runs", 0.005)


class WiredCluster(Cluster):
    def __init__(self, program: Path, folder: Path, segments: Segments) -> None:
        super().__init__(program, folder)
        self.segments = segments

    def install(self, options: Sequence[str], mbps: int, loss: float) -> None:
        rows = [
            f"n{i:03},{self.segments.address(i)},{i // self.segments.boxes_each},{mbps}" for i in self.segments.boxes()
        ]
        inventory = "\n".join(["name,address,segment,mbps", *rows])
        init = [str(self.program), "cluster", "init", "--cluster", str(self.folder), "--inventory", "/dev/stdin"]
        subprocess.run([*init, *options], input=inventory, text=True, check=True)
        (self.folder / "loss").write_text(str(loss))
        (self.folder / "logs").mkdir()

    def set_filter(self, name: str, is_cut: bool) -> None:
        loss = f"numgen random mod 10000 < {round(float((self.folder / 'loss').read_text()) * 10000)} drop"
        rules = FILTER.format(arriving="drop" if is_cut else loss, leaving="drop" if is_cut else "accept")
        subprocess.run(self.segments.inside(int(name[1:]), "nft -f -"), input=rules, text=True, check=True)

    def launch(self, node: Json) -> None:
        name = node["name"]
        Path(node["spool_dir"]).mkdir(parents=True, exist_ok=True)
        folders = f"--data-dir {node['data_dir']} --spool-dir {node['spool_dir']}"
        words = f"{self.program} node --config {self.folder}/boxes/{name}.toml {folders} --threads 1"
        with self.log(name).open("a") as log:
            command = self.segments.inside(int(name[1:]), words)
            node["pid"] = subprocess.Popen(command, stdout=log, stderr=log, restore_signals=False).pid

    def apply(self, action: str, names: Sequence[str]) -> None:
        listing = json.loads((self.folder / "cluster.json").read_text())
        nodes = [node for node in listing["nodes"] if node["name"] in names]
        if action in ("kill", "wipe", "restart", "heal"):
            end([node.pop("slowed_by", None) for node in nodes])
        if action in ("kill", "wipe", "restart"):
            end([node["pid"] for node in nodes])
        for node in nodes:
            if action in ("kill", "wipe"):
                node["pid"] = None
            if action == "wipe":
                shutil.rmtree(node["data_dir"])
                Path(node["data_dir"]).mkdir()
            elif action == "restart":
                self.launch(node)
            elif action in ("cut", "heal"):
                self.set_filter(node["name"], action == "cut")
            elif action == "slow":
                quiet = subprocess.DEVNULL
                throttle = subprocess.Popen(["sh", "-c", THROTTLE, str(node["pid"])], stdout=quiet, stderr=quiet)
                node["slowed_by"] = throttle.pid
            if action in ("pause", "resume", "heal") and node["pid"]:
                with suppress(ProcessLookupError):
                    os.kill(node["pid"], signal.SIGSTOP if action == "pause" else signal.SIGCONT)
        (self.folder / "cluster.new").write_text(json.dumps(listing))
        (self.folder / "cluster.new").rename(self.folder / "cluster.json")

    def found(self) -> None:
        """It is refused until three quarters of the boxes run."""
        words = [self.program, "cluster", "found", "--cluster", self.folder]
        eventually(lambda: Command(words).wait().code == 0, START_S_MAX, "the log cannot be founded", 0.3)

    def are_ready(self, names: Sequence[str], seconds_max: float) -> bool:
        deadline = time.monotonic() + seconds_max
        for name in names:
            while self.ask(name, "GET", "/ready", wait_s=2).status != 200:
                if time.monotonic() > deadline:
                    return False
                time.sleep(0.1)
        return True


def around(count: str, boxes_each: str, *command: str) -> int:
    segments = Segments(f"check{os.getpid()}", int(count), int(boxes_each))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as cleanup:
        segments.make(cleanup)
        pin_neighbours(segments)
        environment = os.environ | {NAMESPACES_VARIABLE: f"{segments.prefix} {count} {boxes_each}"}
        check = cleanup.enter_context(subprocess.Popen([*segments.inside("fabric", ""), *command], env=environment))
        cleanup.callback(check.terminate)
        return check.wait()


def stand_in(program: str, _: str, command: str, *words: str) -> int:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--mbps", type=int, default=200)
    parser.add_argument("--loss", type=float, default=0)
    for decided_by_the_namespaces in ("--segments", "--nodes-per-segment"):
        parser.add_argument(decided_by_the_namespaces)
    args, rest = parser.parse_known_args(words)
    prefix, count, boxes_each = os.environ[NAMESPACES_VARIABLE].split()
    cluster = WiredCluster(Path(program), args.cluster, Segments(prefix, int(count), int(boxes_each)))
    if is_new := command == "up" and not (args.cluster / "grid.toml").exists():
        cluster.install(rest, args.mbps, args.loss)
    names = sorted(cluster.boxes())
    if command == "up":
        cluster.apply("heal", names)
        cluster.apply("restart", names)
        if is_new:
            cluster.found()
        return 0 if cluster.are_ready(names, START_S_MAX) else 4
    if command == "down":
        cluster.apply("kill", names)
    elif command == "fault":
        cluster.apply(rest[0], rest[1:])
        if rest[0] == "restart":
            cluster.are_ready(rest[1:], 5)
    else:
        sys.exit(f"only an emulated segment has `cluster {command}`")
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["around", "stand-in"])
    parser.add_argument("words", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    return around(*args.words) if args.role == "around" else stand_in(*args.words)
