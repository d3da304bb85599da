#!/usr/bin/env python3
"""Times a job on one segment of 25 boxes of uneven speed, for each number q of boxes that it waits for.

Each box is pinned to a core, and runs for a share 1 / (1 + X) of every 20 ms. The X are the 25 quantiles of an
exponential distribution, dealt at random. Prints one line of JSON a run. q = 0 is the engine's own policy.
"""

import argparse
import json
import math
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BOXES, PERIOD_S, WINDOW = 25, 0.02, "2027-01-05T10:15Z"


def throttle(shares: list[tuple[float, int]], is_over: threading.Event) -> None:
    while not is_over.is_set():
        began = time.monotonic()
        for _, pid in shares:
            os.kill(pid, signal.SIGCONT)
        for share, pid in shares:
            time.sleep(max(0, began + share * PERIOD_S - time.monotonic()))
            os.kill(pid, signal.SIGSTOP)
        time.sleep(max(0, began + PERIOD_S - time.monotonic()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("data", type=Path, help="as for `xorcast bench --data`")
    parser.add_argument("q", type=int, nargs="+")
    parser.add_argument("--mean", type=float, default=2, help="of X")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--grid", default="", help="more options for `cluster up`")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)

        def xorcast(words: str) -> bytes:
            return subprocess.check_output([args.program, *words.split(), "--cluster", work / "c"])

        def ingest(box: Path) -> None:
            files = " ".join(map(str, sorted(box.iterdir())))
            xorcast(f"ingest --node {box.name} --table readings --window {WINDOW} {files}")

        def airtime() -> int:
            return int(json.loads(xorcast("cluster traffic"))["segments"][0]["bytes"])

        xorcast(f"cluster up --nodes-per-segment {BOXES} --threads 1 {args.grid}")
        is_over = threading.Event()
        try:
            xorcast(f"table create --schema {args.data}/schema.sql")
            list(ThreadPoolExecutor(BOXES).map(ingest, (args.data / "input").iterdir()))
            pids = [node["pid"] for node in json.loads((work / "c/cluster.json").read_text())["nodes"]]
            for core, pid in zip(sorted(os.sched_getaffinity(0)), pids, strict=False):
                subprocess.check_output(["taskset", "--all-tasks", "--pid", "--cpu-list", str(core), str(pid)])
            random.Random(args.seed).shuffle(pids)
            shares = [(1 / (1 - args.mean * math.log((i + 0.5) / BOXES)), pid) for i, pid in enumerate(pids)]
            threading.Thread(target=throttle, args=[shares, is_over]).start()
            for number, q in enumerate(args.q):
                (work / "job.sql").write_text(f"-- wait for {q or 'as usual'}\n{(args.data / 'job.sql').read_text()}")
                before = airtime()
                files = f"--sql {work}/job.sql --output {work}/out.csv --report {work}/report.json"
                xorcast(f"submit --job-id {number} --window {WINDOW} {files}")
                report = json.loads((work / "report.json").read_text())
                print(json.dumps({"q": q, "airtime_bytes": airtime() - before, "report": report}), flush=True)
        finally:
            is_over.set()
            time.sleep(2 * PERIOD_S)
            xorcast("cluster down")


if __name__ == "__main__":
    main()
