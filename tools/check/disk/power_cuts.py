"""Records clients while every box loses power again and again, and checks the record. Needs root, ext4 and loop devices."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from check.common.isolation import isolate
from check.common.mounts import lose_unsynced_writes, make_image, mounted
from check.common.product import CHECK, Cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--cuts", type=int, default=5)
    parser.add_argument("--grid", default="--segments 2 --nodes-per-segment 5 -s 3", help="for `cluster up`")
    args = parser.parse_args()
    isolate()
    work = Path(tempfile.mkdtemp(prefix="xorcast-power."))
    cluster, image = Cluster(args.program.resolve(), work / "cluster"), work / "image"
    make_image(image)
    cluster.run("cluster", "up", *args.grid.split())
    cluster.run("cluster", "down")
    # Only the boxes' data is on the disk that is cut. The record must outlive it.
    with mounted(image) as disk:
        shutil.copytree(cluster.folder / "data", disk, dirs_exist_ok=True)
    shutil.rmtree(cluster.folder / "data")
    (cluster.folder / "data").symlink_to(work / "disk")
    recording = [str(cluster.program), "--cluster", str(cluster.folder), "--record", str(work / "record")]
    for step in [*["load"] * args.cuts, "verify"]:
        with mounted(image) as disk:
            try:
                cluster.run("cluster", "up")
                with subprocess.Popen([CHECK, "record", step, *recording], process_group=0) as recorder:
                    if step == "load":
                        time.sleep(random.uniform(6, 15))
                        lose_unsynced_writes(disk)
                        os.killpg(recorder.pid, signal.SIGKILL)
                        cluster.fault("kill", cluster.boxes())
            finally:
                cluster.run("cluster", "down")
    if subprocess.call([CHECK, "judge", cluster.program, work / "record"]):
        sys.exit(f"See {work}")
    shutil.rmtree(work)
