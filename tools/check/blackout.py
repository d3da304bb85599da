#!/usr/bin/env python3
"""Runs soak.py on machines made of namespaces, and cuts their power. Needs root, ext4, loop devices and iproute2.

A cut shuts their file system down without flushing anything, so all that was not synced is lost. Then it kills the boxes,
the emulators and soak.py itself, mounts the disk again and lets soak.py resume. Neither that nor a partition is
announced to soak.py.
"""

import argparse
import fcntl
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from collectors import sleep_until
from diary import of_kind, read
from product import Cluster, Json, eventually
from soak_report import report

sys.path.append(str(Path(__file__).parent.parent))
from namespaces import Segments

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
DISK_BYTES = 16 << 30
OPENING_S_MAX = 300
# The kernel kills every process of the namespace with its first, which is a shell because it must reap the boxes.
SHELL = '"$@" >&2; echo ended; while sleep 60; do :; done'
IN_A_NAMESPACE = ["unshare", "--pid", "--mount-proc", "--kill-child", "bash", "-c", SHELL, "--"]


@contextmanager
def mounted(image: Path) -> Iterator[Path]:
    folder = image.with_name("disk")
    folder.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    try:
        yield folder
    finally:
        subprocess.run(["umount", folder], check=True)
        # The dying processes have mounts of their own.
        devices = ["losetup", "--associated", str(image)]
        eventually(lambda: not subprocess.check_output(devices), 60, "the disk is still in use")


def lose_unsynced_writes(disk: Path) -> None:
    descriptor = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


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
        """A machine's boxes outlive its soak.py, because the others may still need them."""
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
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to soak.py.", allow_abbrev=False)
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
    image.touch()
    os.truncate(image, DISK_BYTES)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    soak = [str(Path(__file__).with_name("soak.py")), str(program), *others, "--window-seconds", str(window_s)]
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


if __name__ == "__main__":
    main()
