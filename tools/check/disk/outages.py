"""Records on machines made of namespaces, while their links and their power fail, and checks the records.

Each machine has one segment, one recorder and a file system of its own. A power cut shuts that down without a flush, so
what its boxes, spools and recorder had not synced is lost. Needs root, ext4, loop devices, iproute2 and nftables.
"""

import argparse
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from namespaces import Segments

from check.clients.machine import Machine
from check.common.mounts import lose_unsynced_writes, make_image, mounted, until_unused
from check.common.product import CHECK, Cluster, eventually

OPENING_S = 30
START_STEP_S = 60
"""Whole windows and roll-ups, so that a timetable can aim at a close."""
LOSE_A_THIRD = "table ip lossy { chain in { type filter hook input priority 0; iif eth0 meta l4proto udp numgen random mod 3 0 drop; }; }"


@dataclass(frozen=True)
class Outage:
    at_s: float
    kind: Literal["cut", "lossy", "power"]
    machines: tuple[int, ...] | Literal["leader", "all"]
    seconds: float = 10


@dataclass(frozen=True)
class Plan:
    recorder: str
    machines: int
    grid: str
    load: str
    timetable: list[Outage]


PLANS = {
    "standing": Plan(
        "record-standing",
        4,
        "--nodes-per-segment 8 -s 12",
        "--seconds 600 --window-seconds 20 --faulty 3",
        [
            Outage(45, "cut", (3,), 15),
            Outage(90, "power", (1,)),
            Outage(140.3, "power", "leader"),
            Outage(185, "cut", "leader", 25),
            Outage(230, "lossy", "all", 26),
            Outage(275, "power", "all"),
            Outage(330, "power", (2,)),
            Outage(365, "cut", (0, 1), 12),
            Outage(400.2, "power", "leader"),
            Outage(450, "power", (0,)),
            Outage(500.4, "power", "all"),
            Outage(560, "power", (3,)),
        ],
    ),
    "lossy": Plan(
        "record",
        3,
        "--nodes-per-segment 5 -s 7",
        "--seconds 260 --faulty 2",
        [Outage(20, "lossy", "all", 220)],
    ),
}


class Host:
    """Only its own processes see its disk, so that no other machine keeps the disk mounted after a power cut."""

    def __init__(self, network: Segments, number: int, work: Path) -> None:
        self.network, self.number, self.name = network, number, f"machine{number}"
        self.image = work / self.name / "image"
        self.disk = self.image.with_name("disk")
        self.image.parent.mkdir()
        make_image(self.image)
        self.process: subprocess.Popen[bytes] | None = None

    def boot(self, program: Path, plan: Plan, load: list[str]) -> None:
        """The boxes outlive the recorder, because other machines may still need them."""
        here = [str(program), "--cluster", str(self.disk / "cluster"), "--record", str(self.disk / "record")]
        here += ["--machine", self.name, "--only-segment", str(self.number)]
        recorder = [str(CHECK), plan.recorder]
        mount = ["mount", "-o", "loop", str(self.image), str(self.disk)]
        steps = [mount, [*recorder, "load", *here, *load], [*recorder, "verify", *here]]
        script = " && ".join(f"{shlex.join(step)} >&2" for step in steps)
        words = [*self.network.inside(self.number, "unshare --pid --mount-proc --kill-child bash -c")]
        words.append(f"{script}; echo ended; while sleep 60; do :; done")
        self.process = subprocess.Popen(words, stdout=subprocess.PIPE)

    def disk_from_outside(self) -> Path:
        assert self.process
        return Path(f"/proc/{self.process.pid}/root{self.disk}")

    def halt(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def wait(self) -> None:
        assert self.process and self.process.stdout
        self.process.stdout.readline()


class Site:
    def __init__(self, program: Path, plan: Plan, work: Path, cleanup: ExitStack, grid: list[str]) -> None:
        self.program, self.plan = program, plan
        self.network = Segments(work.name, 1, plan.machines)
        self.hosts = [Host(self.network, number, work) for number in self.network.boxes()]
        addresses = ",".join(map(self.network.address, self.network.boxes()))
        Cluster(program, work / "cluster").run("cluster", "init", "--hosts", addresses, *grid)
        for host in self.hosts:
            with mounted(host.image) as disk:
                shutil.copytree(work / "cluster", disk / "cluster")
        self.grid = Machine(program, work / "cluster", []).grid
        self.network.make(cleanup)
        self.network.enter("fabric")
        self.start = -(-(int(time.time()) + OPENING_S) // START_STEP_S) * START_STEP_S

    def boot(self, hosts: list[Host], seed: int) -> None:
        for host in hosts:
            load = [*self.plan.load.split(), "--start", str(self.start), "--faults", str(seed + host.number)]
            host.boot(self.program, self.plan, load)

    def chosen(self, outage: Outage) -> list[Host]:
        if outage.machines != "leader":
            return self.hosts if outage.machines == "all" else [self.hosts[it] for it in outage.machines]
        boxes = self.grid.boxes()
        leaders = (self.grid.ask(box, "GET", "/v1/status", wait_s=0.3).json().get("leader") for box in list(boxes) * 9)
        leader = eventually(lambda: next(leaders, None), 60, "the grid has no leader", every_s=0)
        return [self.hosts[boxes[leader].segment]]

    @contextmanager
    def suffering(self, kind: str, hosts: list[Host], seed: int) -> Iterator[None]:
        for host in hosts:
            if kind == "cut":
                self.network.run("fabric", f"ip link set port{host.number} nomaster")
            elif kind == "lossy":
                self.network.run(host.number, f"nft {LOSE_A_THIRD}")
            else:
                lose_unsynced_writes(host.disk_from_outside())
                host.halt()
        yield
        for host in hosts:
            if kind == "cut":
                self.network.run("fabric", f"ip link set port{host.number} master seg0")
            elif kind == "lossy":
                self.network.run(host.number, "nft delete table ip lossy")
            else:
                until_unused(host.image)
                self.boot([host], seed)

    def run(self, seed: int) -> Iterator[str]:
        """Gives the lines of `judge --outages`."""
        self.boot(self.hosts, seed)
        for outage in self.plan.timetable:
            time.sleep(max(0, self.start + outage.at_s - 1 - time.time()))
            hosts = self.chosen(outage)
            time.sleep(max(0, self.start + outage.at_s - time.time()))
            began = time.time()
            with self.suffering(outage.kind, hosts, seed):
                time.sleep(outage.seconds)
            # A lossy link excuses no box.
            names = [] if outage.kind == "lossy" else [host.name for host in hosts]
            yield " ".join([f"{began:.3f} {time.time():.3f}", outage.kind, *names])
        for host in self.hosts:
            host.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", choices=PLANS)
    parser.add_argument("program", type=Path)
    parser.add_argument("--seed", type=int, default=1, help="decides the faults of single boxes")
    parser.add_argument("--grid", help="for `cluster init` [default: by the plan]")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    plan, program, work = PLANS[args.plan], args.program.resolve(), Path(tempfile.mkdtemp(prefix="xorcast-outages."))
    with ExitStack() as cleanup:
        site = Site(program, plan, work, cleanup, (args.grid or plan.grid).split())
        for host in site.hosts:
            cleanup.callback(host.halt)
        (work / "outages").write_text("\n".join(site.run(args.seed)))
        records = [shutil.copy(host.disk_from_outside() / "record", host.image.parent) for host in site.hosts]
    if subprocess.call([CHECK, "judge", program, *records, "--outages", work / "outages", "--forge"]):
        sys.exit(f"See {work}")
    shutil.rmtree(work)
