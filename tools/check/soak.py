#!/usr/bin/env python3
"""Runs scheduled windows through the spools of a local cluster while its boxes fail, and checks every result.

Exits with 0 if every result matches the reference run on its pinned input, no final result lacks a row, and every
window ends with a final result that matches the reference run on the files that were handed over.
"""

import argparse
import json
import shutil
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from collectors import TABLE, AsIsCollectors, Collectors, Window
from product import Cluster, Command, Json, Violation, require, sha256
from weather import EVENTS, Weather

CHECK_S_MAX = 3600
DISKS_MEASURED_MAX = 8
ROWS_SHOWN_MAX = 12


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options, such as -s, go to `cluster up`.")
    add = parser.add_argument
    add("program", type=Path)
    add("--data", type=Path, required=True, help="a workload folder: input/, schema.sql and job.sql")
    add("--as-is", action="store_true", help="keep the rows' times; needs expected.csv, on TMPDIR's file system")
    add("--windows", type=int, default=12)
    add("--window-seconds", type=int, default=10)
    add("--faulty", type=int, default=0, help="boxes that are killed, paused, slow or cut off at any time")
    add("--fault-windows", type=float, default=2, help="how long each fault lasts")
    add("--events", nargs="*", choices=EVENTS, help="without names, all of them")
    add("--retention-windows", type=int, help="[default: a day]")
    add("--late-after", type=float, metavar="SECONDS", help="[default: a window's length]")
    add("--settle", type=float, default=300, metavar="SECONDS", help="how long to wait for the last final result")
    add("--provisional-checks", type=int, default=sys.maxsize, help="check only so many against their pinned input")
    add("--checkers", type=int, default=2, help="checks that run at once")
    add("--seed", type=int, default=1)
    add("--json", type=Path)
    arguments, grid = parser.parse_known_args()
    arguments.grid, arguments.program = grid, arguments.program.resolve()
    arguments.events = EVENTS if arguments.events == [] else arguments.events or []
    return arguments


def size_of(folder: Path) -> int:
    total = 0
    for path in folder.rglob("*"):
        with suppress(OSError):
            total += path.stat().st_size
    return total


def measure(cluster: Cluster) -> dict[str, float]:
    """The most that any box has. Stored data is measured on a few boxes only."""
    boxes = list(cluster.boxes().values())
    memory_kib, open_files = 0, 0
    for box in boxes:
        with suppress(OSError, IndexError):
            process = Path(f"/proc/{box.pid}")
            memory_kib = max(memory_kib, int((process / "status").read_text().split("VmRSS:")[1].split()[0]))
            open_files = max(open_files, len(list((process / "fd").iterdir())))
    some = boxes[:: -(-len(boxes) // DISKS_MEASURED_MAX)]
    return {
        "memory_mib": memory_kib / 1024,
        "open_files": open_files,
        "log_mb": max(size_of(box.data_dir / "catalog") for box in boxes) / 1e6,
        "disk_mb": max(size_of(box.data_dir) for box in some) / 1e6,
    }


class Soak:
    def __init__(self, arguments: argparse.Namespace, cluster: Cluster, work: Path) -> None:
        self.arguments, self.cluster, self.work = arguments, cluster, work
        kind = AsIsCollectors if arguments.as_is else Collectors
        self.collectors = kind(cluster, arguments.data, work, arguments.window_seconds)
        self.windows = self.collectors.open(arguments.windows)
        self.checkers = ThreadPoolExecutor(arguments.checkers)
        self.checks: dict[str, Future[None]] = {}
        self.provisional_checks = 0
        self.unchecked: set[str] = set()
        self.levels: list[dict[str, float]] = []
        self.is_calm = threading.Event()
        if arguments.retention_windows:
            seconds = arguments.retention_windows * arguments.window_seconds
            cluster.run("table", "retention", "--table", TABLE, "--seconds", seconds)

    def run(self) -> Json:
        arguments = self.arguments
        weather = Weather(self.cluster, self.windows, arguments.window_seconds, arguments.faulty, arguments.seed)
        with ThreadPoolExecutor() as pool:
            feeding = pool.submit(self.collectors.run, self.windows)
            storm = pool.submit(weather.run, arguments.events, arguments.fault_windows)
            while not (feeding.done() and storm.done()):
                self.look()
            feeding.result()
            storm.result()
        deadline = time.time() + arguments.settle
        while not all(map(is_settled, self.windows)) and time.time() < deadline:
            self.look()
        self.look(limit=1000)
        self.is_calm.set()
        last_checks = [self.checkers.submit(self.check_last, window) for window in self.windows]
        failures = [str(error) for check in [*self.checks.values(), *last_checks] if (error := check.exception())]
        failures += [
            f"{path} is still in the spool" for path in (self.cluster.folder / "spool").rglob("*.*") if path.is_file()
        ]
        return self.report(failures, weather.strikes)

    def look(self, limit: int = 50) -> None:
        time.sleep(1)
        listing = self.cluster.start("job", "list", "--json", "--limit", limit).wait()
        by_name = {(window.schedule, window.name): window for window in self.windows}
        for job in reversed(json.loads(listing.stdout) if listing.code == 0 else []):
            window, job_id = by_name[job["schedule"], job["windows"][0]], job["job_id"]
            window.jobs[job_id] = job
            if job["state"] == "committed" and job_id not in self.checks:
                self.checks[job_id] = self.checkers.submit(self.check, window, job)
                lacks = f"lacks {len(job['missing_boxes'])} boxes" if job["provisional"] else "final"
                print(f"{job_id}: {after_close(window, job):.1f} s after the close, {lacks}", flush=True)
        if len(self.levels) < sum(window.close < time.time() for window in self.windows):
            self.levels.append({"window": sum(w.close < time.time() for w in self.windows), **measure(self.cluster)})

    def check(self, window: Window, job: Json) -> None:
        rows = job["input"][window.table]["rows"]
        if job["provisional"]:
            self.provisional_checks += 1
            if self.provisional_checks > self.arguments.provisional_checks:
                self.unchecked.add(job["job_id"])
                return
        elif window.rows is not None:
            require(rows == window.rows, f"{job['job_id']} is final with {rows} of {window.rows} rows")
        if self.arguments.as_is:
            # A large reference run would slow the boxes down.
            self.is_calm.wait()
        if self.arguments.as_is and not job["provisional"]:
            self.require_output(job, self.arguments.data / "expected.csv")
            return
        # Exit code 4 also comes while the input is out of reach.
        while True:
            was_calm = self.is_calm.is_set()
            end = self.cluster.start("audit", "verify", "--job-id", job["job_id"]).wait(CHECK_S_MAX)
            if end.code == 0 or was_calm or "SHA-256" in end.stderr or "expired" in end.stderr:
                return require(end.code == 0, f"{job['job_id']}: {end}")
            time.sleep(1)

    def check_last(self, window: Window) -> None:
        require(is_settled(window), f"window {window.name} of {window.schedule} has no final result")
        if not self.arguments.as_is:
            data, expected = self.arguments.data, self.work / f"expected-{window.close}.csv"
            task = ["--input", self.collectors.kept(window), "--schema", data / "schema.sql", "--sql", data / "job.sql"]
            Command([self.cluster.program, "reference", *task, "--output", expected]).succeed()
            self.require_output(window.results()[-1], expected)

    def require_output(self, job: Json, expected: Path) -> None:
        with tempfile.NamedTemporaryFile(dir=self.work) as output:
            self.cluster.run("job", "fetch", "--job-id", job["job_id"], "--output", output.name)
            is_right = sha256(Path(output.name).read_bytes()) == sha256(expected.read_bytes())
        require(is_right, f"{job['job_id']} differs from {expected}")

    def report(self, failures: list[str], strikes: int) -> Json:
        def describe(window: Window) -> Json:
            results = window.results()
            return {
                "window": f"{window.schedule}@{window.name}",
                "started_s": results[0]["submitted_unix_ms"] / 1e3 - window.close if results else None,
                "first_s": min((after_close(window, job) for job in results), default=None),
                "final_s": after_close(window, results[-1]) if is_settled(window) else None,
                "missing_boxes": len(results[0]["missing_boxes"]) if results else None,
                "results": len(results),
                "troubles": sorted(window.troubles),
                "seconds": results[0]["seconds"] if results else {},
            }

        return {
            "windows": [describe(window) for window in self.windows],
            "checked": len(self.checks) - len(self.unchecked),
            "unchecked": sorted(self.unchecked),
            "strikes": strikes,
            "levels": self.levels,
            "failures": failures,
        }


def after_close(window: Window, job: Json) -> float:
    return float(job["ended_unix_ms"]) / 1e3 - window.close


def is_settled(window: Window) -> bool:
    return any(not job["provisional"] for job in window.results()[-1:])


def show(report: Json, late_after_s: float) -> None:
    windows, levels = report["windows"], report["levels"]
    print(f"\n{len(windows)} windows, {report['strikes']} faults, {report['checked']} results checked", end="")
    print(f", {len(report['unchecked'])} not checked")
    for title, key in [("first", "first_s"), ("final", "final_s")]:
        if times := [window[key] for window in windows if window[key] is not None]:
            print(f"close to {title} result: median {statistics.median(times):.1f} s, worst {max(times):.1f} s")
    for window in windows:
        if window["first_s"] is not None and window["first_s"] > late_after_s:
            cause = ", ".join(window["troubles"]) or "no event"
            print(
                f"late: {window['window']}, {window['first_s']:.1f} s, started at {window['started_s']:.1f} s ({cause})"
            )
    print("window  memory MiB  open files  log MB  disk MB   (the most on one box)")
    for level in levels[:: max(1, -(-len(levels) // ROWS_SHOWN_MAX))]:
        print("{window:6}  {memory_mib:10.0f}  {open_files:10}  {log_mb:6.2f}  {disk_mb:7.1f}".format(**level))
    print(*(f"FAILED: {failure}" for failure in report["failures"]), sep="\n", end="\n" if report["failures"] else "")


def main() -> int:
    arguments = parse_arguments()
    work = Path(tempfile.mkdtemp(prefix="xorcast-soak."))
    cluster = Cluster(arguments.program, work / "cluster")
    try:
        cluster.run("cluster", "up", *arguments.grid)
        report = Soak(arguments, cluster, work).run()
    except Violation as violation:
        sys.exit(f"{violation}\nSee {work}")
    finally:
        cluster.start("cluster", "down").wait()
    show(report, arguments.late_after or arguments.window_seconds)
    if arguments.json:
        arguments.json.write_text(json.dumps(report, indent=1))
    if report["failures"]:
        print(f"See {work}")
        return 1
    shutil.rmtree(work)
    return 0


if __name__ == "__main__":
    sys.exit(main())
