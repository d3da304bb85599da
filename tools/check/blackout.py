#!/usr/bin/env python3
"""Runs soak.py on one machine, on a disk of its own, and cuts the power to both. Needs root, ext4 and loop devices.

A cut shuts the file system down without flushing anything, so all that was not synced is lost. Then it kills the boxes,
the emulators and soak.py itself, mounts the disk again and lets soak.py resume.
"""

import argparse
import fcntl
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from diary import read, sync
from product import Cluster, eventually
from soak_report import report

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
DISK_BYTES = 16 << 30
OPENING_S = 12
# The kernel kills every process of the namespace with its first, which is a shell because it must reap the boxes.
IN_A_NAMESPACE = ["unshare", "--pid", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit', "--"]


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to soak.py.", allow_abbrev=False)
    parser.add_argument("program", type=Path)
    parser.add_argument("--grid", required=True, help="options for `cluster init`, such as '--segments 2 -s 3'")
    parser.add_argument("--window-seconds", type=int, default=10)
    parser.add_argument("--cut-at", type=float, nargs="+", required=True, metavar="WINDOWS", help="into the day")
    arguments, others = parser.parse_known_args()
    window_s = arguments.window_seconds
    image = Path(tempfile.mkdtemp(prefix="xorcast-blackout.")) / "image"
    image.touch()
    os.truncate(image, DISK_BYTES)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    with mounted(image) as disk:
        cluster = Cluster(arguments.program, disk / "cluster")
        cluster.run("cluster", "init", "--hosts", f"127.1.{os.getpid() % 254 + 1}.1", *arguments.grid.split())
        sync(disk)
    day_begins = (int(time.time() + OPENING_S) // window_s + 1) * window_s
    soak = [Path(__file__).with_name("soak.py"), arguments.program, *others, "--cluster", cluster.folder]
    soak += ["--start", day_begins - 1, "--window-seconds", window_s]
    for windows in sorted(arguments.cut_at):
        with mounted(image) as disk, subprocess.Popen([*IN_A_NAMESPACE, *map(str, soak)]) as machine:
            with suppress(subprocess.TimeoutExpired):
                machine.wait(day_begins + windows * window_s - time.time())
                sys.exit(f"The run ended before the cut. See the file system in {image}")
            lose_unsynced_writes(disk)
            machine.kill()
        print("the power is cut", flush=True)
    with mounted(image):
        code = subprocess.call([*IN_A_NAMESPACE, *map(str, soak)])
        failures = report(read(cluster.folder / "soak.jsonl"))
    if code or failures:
        sys.exit(f"See the file system in {image}")
    shutil.rmtree(image.parent)


if __name__ == "__main__":
    main()
