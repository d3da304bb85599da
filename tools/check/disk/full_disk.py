"""Fills the disk that has the leader's data, spool and text log. Needs root, ext4 and loop devices.

The grid must go on, and the box must deliver its spool, serve results and survive a restart. Once there is room, it must
keep the log and new files again by itself.
"""

import argparse
import ctypes
import os
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from check.common.disks import fill
from check.common.isolation import isolate
from check.common.mounts import mounted
from check.common.product import Cluster, eventually, require
from check.common.readings import LOAD_SQL, TABLE, make_file

PR_CAPBSET_DROP, CAP_SYS_RESOURCE = 24, 24
RESERVE_OWNER = 1
DISK_SIZE = "128m"
WINDOW = "2027-01-05T10:00Z"
WAIT_S_MAX = 60


def make_disk(image: Path) -> None:
    image.parent.mkdir()
    for command in [
        ["mkfs.ext4", "-b", "4096", image, DISK_SIZE],
        ["tune2fs", "-u", RESERVE_OWNER, "-g", RESERVE_OWNER, image],
    ]:
        subprocess.run(list(map(str, command)), check=True, capture_output=True)


def fill_with_reserve(filler: Path) -> None:
    """As root does to a box that runs as a user. Even what the box frees is then out of its reach."""
    os.setgroups([RESERVE_OWNER])
    fill(filler)
    os.setgroups([])


class Trial:
    def __init__(self, cluster: Cluster, work: Path) -> None:
        self.cluster, self.work, self.rows, self.jobs = cluster, work, 0, 0
        (work / "job.sql").write_text(LOAD_SQL)

    def write(self, path: Path) -> Path:
        path.write_bytes(make_file(path.name, 20, 0))
        os.sync()
        return path

    def count(self, path: Path) -> None:
        self.rows += path.read_bytes().count(b"\n") - 1

    def ingest(self, box: str, name: str) -> None:
        self.count(self.write(self.work / name))
        self.cluster.ingest(box, WINDOW, self.work / name).succeed()

    def deliver(self, draft: Path) -> None:
        self.count(draft)
        draft.rename(draft.with_suffix(""))
        eventually(lambda: not list(draft.parent.rglob(draft.stem)), WAIT_S_MAX, f"{draft.stem} is still in the spool")

    def run_job(self, box: str) -> None:
        self.jobs += 1
        job_id, output = f"job {self.jobs}", self.work / "output.csv"
        task = ["--window", WINDOW, "--sql", self.work / "job.sql", "--output", output, "--provisional"]
        self.cluster.run("submit", "--job-id", job_id, *task)
        self.cluster.run("audit", "verify", "--job-id", job_id)
        rows = self.cluster.ask(box, "GET", "/v1/job", id=job_id).json()["input"][TABLE]["rows"]
        require(rows == self.rows, f"{job_id} read {rows} of {self.rows} rows")
        require(
            self.cluster.ask(box, "GET", "/v1/job/output", id=job_id, provisional="true").body == output.read_bytes(),
            f"{box} serves other bytes",
        )

    def metric(self, box: str, name: str) -> int:
        return int(self.cluster.ask(box, "GET", "/metrics").body.split(f"\nxorcast_{name} ".encode())[1].split()[0])

    def run(self, disks: dict[str, Path]) -> None:
        cluster = self.cluster
        cluster.create_table()
        box = cluster.status()["leader"]
        spool = cluster.boxes()[box].spool_dir / TABLE
        spool.mkdir()
        drafts = [self.write(spool / f"{name}.csv.tmp") for name in ["before", "full", "restarted"]]
        self.deliver(drafts[0])
        self.run_job(box)
        fill_with_reserve(disks[box] / "filler")
        self.deliver(drafts[1])
        self.ingest(box, "by hand.csv")
        self.run_job(box)
        require(self.metric(box, "disk_free_bytes") == 0, "the metrics do not show a full disk")
        print("the grid goes on", flush=True)
        cluster.fault("restart", [box])
        self.deliver(drafts[2])
        self.run_job(box)
        print("the box restarts on a full disk", flush=True)
        stored = self.metric(box, "stored_bytes")
        (disks[box] / "filler").unlink()
        eventually(lambda: not self.metric(box, "disk_failing"), WAIT_S_MAX, "the box still cannot write its log")
        self.ingest(box, "with room.csv")
        eventually(lambda: self.metric(box, "stored_bytes") > stored, WAIT_S_MAX, "the box keeps no new file")
        cluster.run("cluster", "up")
        self.run_job(box)
        print("with room, it is whole again")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    isolate()
    work = Path(tempfile.mkdtemp(prefix="xorcast-full."))
    cluster = Cluster(parser.parse_args().program.resolve(), work / "cluster")
    # Or the boxes could use the reserve.
    require(ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_RESOURCE, 0, 0, 0) == 0, "this needs root")
    cluster.run("cluster", "up", "--nodes-per-segment", 5, "-s", 1)
    cluster.run("cluster", "down")
    with ExitStack() as stack:
        disks = {}
        for name, box in cluster.boxes().items():
            make_disk(work / name / "image")
            disks[name] = stack.enter_context(mounted(work / name / "image"))
            for path, kind in [(box.data_dir, "data"), (box.spool_dir, "spool"), (cluster.log(name), "log")]:
                path.symlink_to(shutil.move(path, disks[name] / kind))
        stack.callback(cluster.run, "cluster", "down")
        cluster.run("cluster", "up")
        Trial(cluster, work).run(disks)
    shutil.rmtree(work)
