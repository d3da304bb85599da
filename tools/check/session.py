"""Records clients on a local cluster while its boxes fail, restarts it, and checks the record and the checker.

After a failure, the record and the logs stay under TMPDIR.
"""

import argparse
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from check.common.isolation import isolate
from check.common.product import CHECK, Cluster, Violation


def check_clients() -> None:
    record_and_judge("record", 40, "--segments 2 --nodes-per-segment 5 -s 3")


def check_service() -> None:
    # The slow segments stretch the analysts' jobs, and the small flash budget makes r change.
    record_and_judge("record-service", 150, "--segments 2 --nodes-per-segment 8 -s 3 --mbps 10 --flash-gb-per-day 1")


def check_standing() -> None:
    record_and_judge("record-standing", 180, "--segments 2 --nodes-per-segment 6 -s 3")


def check_streams() -> None:
    record_and_judge("record-streams", 120, "--segments 2 --nodes-per-segment 5 -s 3")


def record_and_judge(recorder: str, seconds: int, grid: str) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--seconds", default=str(seconds))
    parser.add_argument("--seed", default="1", help="decides the faults")
    parser.add_argument("--grid", default=grid, help="for `cluster up` [default: %(default)s]")
    args = parser.parse_args()
    # So that the cluster is stopped too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    isolate()
    work = Path(tempfile.mkdtemp(prefix="xorcast-check."))
    cluster, record = Cluster(args.program.resolve(), work / "cluster"), work / "record"
    recording: list[str | Path] = [cluster.program, "--cluster", cluster.folder, "--record", record]
    try:
        try:
            cluster.run("cluster", "up", *args.grid.split())
            load = ["--seconds", args.seconds, "--faults", args.seed]
            subprocess.run([CHECK, recorder, "load", *recording, *load], check=True)
            cluster.run("cluster", "up")
            subprocess.run([CHECK, recorder, "verify", *recording], check=True)
        finally:
            cluster.start("cluster", "down").wait()
        subprocess.run([CHECK, "judge", cluster.program, record, "--forge"], check=True)
    except (Violation, subprocess.CalledProcessError) as error:
        sys.exit(f"{error}\nSee {work}")
    shutil.rmtree(work)
