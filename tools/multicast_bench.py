#!/usr/bin/env python3
"""Times a job with the cold clock on real UDP multicast, over segments that the kernel caps. Needs root and iproute2.

Each box runs in a network namespace, pinned to one core. The clock starts when all files are handed over, and stops when
the client has the output file. Each run has a new cluster, checks its answer and prints one line of JSON.
"""

import argparse
import json
import os
import re
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from namespaces import Segments

WINDOW = "2027-01-05T10:15Z"
START_WAIT_S_MAX = 60


class Grid:
    def __init__(self, program: Path, segments: Segments, work: Path) -> None:
        self.program, self.segments, self.work = program, segments, work

    def xorcast(self, *words: str | Path, check: bool = True) -> str:
        command = [self.program, *words, "--cluster", self.work / "grid"]
        complaints = None if check else subprocess.DEVNULL
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=complaints, text=True, check=check).stdout

    def start(self, mbps: int, s: int, cleanup: ExitStack) -> None:
        segments, cores = self.segments, sorted(os.sched_getaffinity(0))
        rows = [f"n{i:03},{segments.address(i)},{i // segments.boxes_each},{mbps}" for i in segments.boxes()]
        (self.work / "inventory.csv").write_text("\n".join(["name,address,segment,mbps", *rows]))
        self.xorcast("cluster", "init", "--inventory", self.work / "inventory.csv", "-s", str(s))
        for i in segments.boxes():
            node = f"node --config grid/boxes/n{i:03}.toml --data-dir data/{i} --spool-dir spool/{i} --threads 1"
            command = [*segments.inside(i, f"taskset -c {cores[i % len(cores)]}"), str(self.program), *node.split()]
            with (self.work / f"{i}.log").open("w") as log:
                process = cleanup.enter_context(subprocess.Popen(command, cwd=self.work, stderr=log))
            cleanup.callback(process.kill)
        deadline = time.monotonic() + START_WAIT_S_MAX
        while True:
            report = self.xorcast("doctor", check=False)
            if "cluster found" in report and not (self.work / "grid/founded").exists():
                self.xorcast("cluster", "found")
            if all(f"ok    {check}" in report for check in ["reachability", "leader", "multicast"]):
                return
            if time.monotonic() > deadline:
                sys.exit(f"the grid did not start: {report}")
            time.sleep(0.3)

    def ingest(self, box: int, table: str, data: Path) -> None:
        """The box reads the files where they lie, as it would a collector's."""
        paths = sorted(data.glob(f"input/n{box:03}/*"))
        for key, path in enumerate(paths):
            (self.work / f"data/{box}/inbox/{key}").symlink_to(path)
        files = [{"name": path.name, "key": str(key)} for key, path in enumerate(paths)]
        token = (self.work / "grid/admin.token").read_text().strip()
        request = urllib.request.Request(
            f"https://{self.segments.address(box)}:7300/v1/ingest",
            json.dumps({"table": table, "window": WINDOW, "files": files}).encode(),
            {"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
        )
        trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.work / "grid/api.crt"))
        urllib.request.build_opener(urllib.request.ProxyHandler({}), trust).open(request).close()

    def time_job(self, data: Path) -> dict[str, object]:
        self.xorcast("table", "create", "--schema", data / "schema.sql")
        table = re.findall(r'CREATE TABLE "?(\w+)', self.xorcast("table", "list"))[0]
        output, boxes = self.work / "output.csv", self.segments.boxes()
        before, began = self.segments.carried_bytes(), time.monotonic()
        with ThreadPoolExecutor(len(boxes)) as pool:
            list(pool.map(lambda box: self.ingest(box, table, data), boxes))
        ingest_s = time.monotonic() - began
        self.xorcast("submit", "--job-id", "timed", "--window", WINDOW, "--sql", data / "job.sql", "--output", output)
        seconds, after = time.monotonic() - began, self.segments.carried_bytes()
        expected = data / "expected.csv"
        if not expected.exists():
            files = ["--input", data / "input", "--schema", data / "schema.sql", "--sql", data / "job.sql"]
            subprocess.run([self.program, "reference", *map(str, files), "--output", expected], check=True)
        if output.read_bytes() != expected.read_bytes():
            sys.exit("WRONG ANSWER")
        carried = [end - start for start, end in zip(before, after, strict=True)]
        return {"seconds": round(seconds, 2), "ingest_s": round(ingest_s, 2), "segment_bytes": carried}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("data", type=Path, help="with input/nNNN/, schema.sql and job.sql. expected.csv is made if missing")
    parser.add_argument("--segments", type=int, default=4)
    parser.add_argument("--nodes-per-segment", type=int, default=4)
    parser.add_argument("--mbps", type=int, default=200)
    parser.add_argument("-s", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--namespaces", metavar="PREFIX", help="use these, laid out as namespaces.py would, and capped")
    args = parser.parse_args()
    segments = Segments(args.namespaces or f"bench{os.getpid()}", args.segments, args.nodes_per_segment)
    fabric = Path(f"/run/netns/{segments.prefix}-fabric")
    if not (args.namespaces and fabric.samefile("/proc/self/ns/net")):
        with ExitStack() as cleanup:
            if not args.namespaces:
                segments.make(cleanup)
                segments.cap(args.mbps)
            # Only the router's namespace can reach the boxes, so the client runs there.
            again = [sys.executable, *sys.argv, "--namespaces", segments.prefix]
            sys.exit(subprocess.call([*segments.inside("fabric", ""), *again]))
    for _ in range(args.repeats):
        with ExitStack() as cleanup:
            grid = Grid(args.program.resolve(), segments, Path(cleanup.enter_context(tempfile.TemporaryDirectory())))
            grid.start(args.mbps, args.s, cleanup)
            print(json.dumps(grid.time_job(args.data.resolve())), flush=True)


if __name__ == "__main__":
    main()
