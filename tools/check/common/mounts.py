"""A file system in an image, whose power can be cut. Needs root, ext4 and loop devices."""

import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from check.common.product import eventually

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
DISK_BYTES = 16 << 30


def make_image(image: Path) -> None:
    image.touch()
    os.truncate(image, DISK_BYTES)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)


@contextmanager
def mounted(image: Path) -> Iterator[Path]:
    folder = image.with_name("disk")
    folder.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    try:
        yield folder
    finally:
        subprocess.run(["umount", folder], check=True)
        until_unused(image)


def until_unused(image: Path) -> None:
    """Dying processes have mounts of their own."""
    devices = ["losetup", "--associated", str(image)]
    eventually(lambda: not subprocess.check_output(devices), 60, "the disk is still in use")


def lose_unsynced_writes(disk: Path) -> None:
    descriptor = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
