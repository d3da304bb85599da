"""Runs the soak on machines made of namespaces, and cuts their power. Needs root, ext4, loop devices and iproute2.

A cut shuts their file system down without flushing anything, so all that was not synced is lost. Then it kills the boxes,
the emulators and the soak itself, mounts the disk again and lets the soak resume. Neither that nor a partition is
announced to it.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from namespaces import Segments

from check.common.mounts import lose_unsynced_writes, make_image, mounted
from check.common.product import CHECK, Cluster, Json, eventually
from check.soak.collectors import sleep_until
from check.soak.diary import of_kind, read
from check.soak.report import report

OPENING_S_MAX = 300
# The kernel kills every process of the namespace with its first, which is a shell because it must reap the boxes.
SHELL = '"$@" >&2; echo ended; while sleep 60; do :; done'
IN_A_NAMESPACE = ["unshare", "--pid", "--mount-proc", "--kill-child", "bash", "-c", SHELL, "--"]


class Machines:
    def __init__(self, network: Segments, image: Path, soak: list[str]) -> None:
        self.network, self.image, self.soak = network, image, soak
        self.folders = [image.with_name("disk") / f"machine{number}" for number in network.boxes()]

    def install(self, program: Path, grid: list[str]) -> None:
        hosts = ",".join(map(self.network.address, self.network.boxes()))
        with mounted(self.image):
            Cluster(program, self.folders[0]).run("cluster", "init", "--hosts", hosts, *grid)
            for folder in self.folders[1:]:
                shutil.copytree(self.folders[0], folder)

    @contextmanager
    def running(self) -> Iterator[list[subprocess.Popen[bytes]]]:
        """A machine's boxes outlive its soak, because the others may still need them."""
        with mounted(self.image), ExitStack() as stack:
            segments = len(tomllib.loads((self.folders[0] / "grid.toml").read_text())["network"]["segments"])
            machines = []
            for number, folder in enumerate(self.folders):
                own = ",".join(map(str, range(number, segments, len(self.folders))))
                soak = [*self.soak, "--cluster", str(folder), "--only-segment", own]
                words = [*self.network.inside(number, ""), *IN_A_NAMESPACE, *soak]
                machines.append(stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE)))
                stack.callback(machines[-1].kill)
            yield machines

    def notes(self) -> list[Json]:
        return [note for folder in self.folders for path in folder.glob("soak.jsonl") for note in read(path)]

    def part(self, begin: float, end: float) -> None:
        port = f"port{len(self.folders) - 1}"
        for at, change in [(begin, "nomaster"), (end, "master seg0")]:
            sleep_until(at)
            self.network.run("fabric", f"ip link set {port} {change}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `soak`.", allow_abbrev=False)
    add = parser.add_argument
    add("program", type=Path)
    add("--grid", required=True, help="options for `cluster init`, such as '--segments 2 -s 3'")
    add("--machines", type=int, default=1, help="the segments are dealt over them")
    add("--window-seconds", type=int, default=10)
    add("--cut-at", type=float, nargs="+", required=True, metavar="WINDOWS", help="into the day")
    add("--part", type=float, nargs=2, metavar="WINDOWS", help="when the last machine is off the network")
    add("--diary", type=Path, help="where to keep all machines' diaries, as one")
    arguments, others = parser.parse_known_args()
    window_s, program = arguments.window_seconds, arguments.program.resolve()
    image = Path(tempfile.mkdtemp(prefix="xorcast-blackout.")) / "image"
    make_image(image)
    soak = [str(CHECK), "soak", str(program), *others, "--window-seconds", str(window_s)]
    machines = Machines(Segments(f"blackout{os.getpid()}", 1, arguments.machines), image, soak)
    machines.install(program, arguments.grid.split())
    with ExitStack() as cleanup:
        machines.network.make(cleanup)
        day_begins = None
        for windows in sorted(arguments.cut_at):
            with machines.running():
                if day_begins is None:
                    began = eventually(lambda: of_kind(machines.notes(), "began"), OPENING_S_MAX, "no day has begun")
                    day_begins = began[0]["first_start"]
                    if arguments.part:
                        times = [day_begins + windows * window_s for windows in arguments.part]
                        threading.Thread(target=machines.part, args=times, daemon=True).start()
                sleep_until(day_begins + windows * window_s)
                lose_unsynced_writes(image.with_name("disk"))
            print("the power is cut", flush=True)
        with machines.running() as running:
            for machine in running:
                assert machine.stdout
                machine.stdout.readline()
            notes = machines.notes()
    if arguments.diary:
        arguments.diary.write_text("".join(f"{json.dumps(note)}\n" for note in notes))
    if report(notes):
        sys.exit(f"See the file system in {image}")
    shutil.rmtree(image.parent)
