"""File systems that can really be filled. Needs root."""

import errno
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from check.common.product import Cluster, require

ROOM_BYTES = 256 << 20


def fill(filler: Path) -> None:
    """To the last byte, whatever was kept back for root."""
    with filler.open("ab", buffering=0) as file:
        for size in [1 << 20, 1 << 10]:
            try:
                while file.write(bytes(size)):
                    pass
            except OSError as error:
                require(error.errno == errno.ENOSPC, f"{filler}: {error}")
            os.fsync(file.fileno())


class SmallDisks:
    """Moves a box's data to a small tmpfs under TMPDIR, and leaves a link to it.

    Nothing is mounted in the cluster's folder, whose disk may lose its power. If the tmpfs goes too, the box is wiped.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.disks = {}
        for link in filter(Path.is_symlink, cluster.folder.glob("data/*")):
            if link.exists():
                self.disks[link.name] = link.resolve().parent
                self.make_room(link.name)
            else:
                link.unlink()

    def fill(self, name: str) -> None:
        if name not in self.disks:
            self.move(name)
        fill(self.disks[name] / "filler")

    def make_room(self, name: str) -> None:
        (self.disks[name] / "filler").unlink(missing_ok=True)

    def move(self, name: str) -> None:
        data, disk = (self.cluster.boxes()[name].data_dir, Path(tempfile.mkdtemp(prefix="xorcast-disk.")))
        size = int(subprocess.run(["du", "-sB1", data], capture_output=True, check=False).stdout.split()[0])
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={2 * size + ROOM_BYTES}", "tmpfs", disk], check=True)
        self.disks[name] = disk
        self.cluster.fault("kill", [name])
        shutil.move(data, disk / name)
        data.symlink_to(disk / name)
        self.cluster.fault("restart", [name])

    def remove(self) -> None:
        for disk in self.disks.values():
            subprocess.run(["umount", disk], check=True)
            disk.rmdir()
