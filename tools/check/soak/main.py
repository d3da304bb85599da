"""Runs scheduled windows through the spools of a cluster while its boxes fail, and checks every result.

Exits with 0 if every result matches the reference run on its pinned input, no final result lacks a row, every window
ends with a final result that matches the reference run on the files that were handed over, and nothing keeps growing.

On several machines, run the same command on each with its own --only-segment, and again after a power cut. The one with
segment 0 sets the schedule, from which the others learn when the day begins. Then give every machine's D/soak.jsonl to
`soak-report`, and stop the cluster.
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from check.common.disks import SmallDisks
from check.common.isolation import isolate
from check.common.product import Cluster, Json, Violation, eventually
from check.soak.collectors import TABLE, Collectors, Window, sleep_until
from check.soak.diary import Diary
from check.soak.levels import measure
from check.soak.report import report
from check.soak.results import Results
from check.soak.weather import EVENTS, Day, Weather

OPENING_S = 3
SHARED_OPENING_S = 10
"""For the other machines to read the schedule and make their spools."""
MEETING_S_MAX = 180
FIRST_RESULT_FIELDS = ["job_id", "missing_boxes", "left_out_segments", "seconds", "timeline"]
LEVEL_READINGS_MAX = 48
LEVEL_RETENTIONS_MIN = 4
"""A day must outlast its retention this many times for the disk to be level by noon."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="Other options, such as -s and --only-segment, go to `cluster up`.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    add = parser.add_argument
    add("program", type=Path)
    add("--data", type=Path, required=True, help="a workload folder: input/, schema.sql and job.sql")
    add("--cluster", type=Path, metavar="D", help="from `cluster init --hosts` [default: a new one under TMPDIR]")
    add("--start", type=int, metavar="UNIX_S", help="the day begins after this time [default: when every box is up]")
    add("--windows", type=int, default=12)
    add("--window-seconds", type=int, default=10)
    add("--faulty", type=int, default=0, help="boxes that are killed, paused, slow or cut off at any time")
    add("--fault-windows", type=float, default=2, help="how long a fault lasts on average")
    add("--events", nargs="*", choices=list(EVENTS), help="without names, all of them")
    add("--retention-windows", type=int, help="[default: a day]")
    add("--late-after", type=float, metavar="SECONDS", help="[default: a window's length]")
    add("--settle", type=float, default=300, metavar="SECONDS", help="how long to wait for the last final result")
    add("--checkers", type=int, default=2, help="checks that run at once")
    add("--seed", type=int, default=1)
    add("--diary", type=Path, help="where to keep a copy of the diary, which has every figure")
    arguments, grid = parser.parse_known_args()
    arguments.up, arguments.program = (["cluster", "up", *grid], arguments.program.resolve())
    arguments.events = list(EVENTS) if arguments.events == [] else arguments.events or []
    return arguments


class Soak:
    def __init__(self, arguments: argparse.Namespace, cluster: Cluster, diary: Diary, disks: SmallDisks) -> None:
        self.arguments, self.cluster, self.diary, self.disks = (arguments, cluster, diary, disks)
        with ThreadPoolExecutor() as pool:
            up = pool.submit(cluster.run, *arguments.up)
            self.collectors = Collectors(arguments.data, arguments.window_seconds)
            up.result()
        boxes = tomllib.loads((cluster.folder / "grid.toml").read_text())["network"]["boxes"]
        self.segments: dict[str, int] = {box["name"]: box["segment"] for box in boxes}
        self.own_segments = {box.segment for box in cluster.boxes().values()}
        if diary.notes:
            diary.note("resumed", since=diary.notes[-1]["at"], boxes=list(cluster.boxes()))
        else:
            diary.note("began", first_start=self.agree_on_start(), segments=sorted(self.own_segments))
        self.windows = self.collectors.open(cluster, diary.of("began")[0]["first_start"], arguments.windows)
        self.results = Results(cluster, self.collectors, self.windows, diary, arguments.checkers)

    def agree_on_start(self) -> int:
        arguments, cluster = self.arguments, self.cluster

        def schedules() -> list[Json]:
            listing = cluster.start("schedule", "list").wait()
            return list(json.loads(listing.stdout)) if listing.code == 0 else []

        if 0 in self.own_segments and not schedules():
            eventually(lambda: all(box["is_up"] for box in cluster.status()["boxes"]), MEETING_S_MAX, "boxes are down")
            opening_s = OPENING_S if len(cluster.boxes()) == len(self.segments) else SHARED_OPENING_S
            self.collectors.set_schedule(cluster, arguments.start or time.time() + opening_s)
        first = eventually(schedules, MEETING_S_MAX, "segment 0's machine has set no schedule", every_s=0.5)[0]["from"]
        if arguments.retention_windows:
            seconds = arguments.retention_windows * arguments.window_seconds
            cluster.run("table", "retention", "--table", TABLE, "--seconds", seconds)
        return int(datetime.fromisoformat(first).timestamp())

    def is_ours(self, window: Window) -> bool:
        """Each window's results are checked by one machine."""
        return window.number % len(set(self.segments.values())) in self.own_segments

    def run(self) -> None:
        arguments, window_s = self.arguments, self.arguments.window_seconds
        day = Day(self.segments, self.windows[0].close - window_s, self.windows[-1].close, window_s)
        faults = day.timetable(arguments.seed, arguments.events, arguments.faulty, arguments.fault_windows)
        with ThreadPoolExecutor() as pool:
            chores = [
                pool.submit(self.collectors.run, self.cluster, self.windows, self.diary),
                pool.submit(Weather(self.cluster, day, faults, self.diary, arguments.up, self.disks).run),
                pool.submit(self.read_levels),
            ]
            while not all(chore.done() for chore in chores):
                self.look()
            for chore in chores:
                chore.result()
        deadline = time.time() + arguments.settle
        while not all(window.is_settled() for window in self.windows) and time.time() < deadline:
            self.look()
        self.results.finish(self.is_ours)
        spools = self.cluster.folder / "spool"
        for path in [*spools.rglob("*.csv*"), *spools.rglob("*.receipt")]:
            self.diary.note("failure", text=f"{path} is still in the spool")
        self.diary.note(
            "end",
            segments=sorted(self.own_segments),
            segments_in_grid=len(set(self.segments.values())),
            windows=[describe(window) for window in self.windows],
            late_after_s=arguments.late_after or window_s,
            must_be_level=0 < (arguments.retention_windows or 0) * LEVEL_RETENTIONS_MIN <= arguments.windows,
        )

    def look(self) -> None:
        time.sleep(1)
        self.results.look(self.is_ours)

    def read_levels(self) -> None:
        """Halfway through a window, so as not to slow its predecessor's job."""
        for window in self.windows[:: -(-len(self.windows) // LEVEL_READINGS_MAX)]:
            if (due := window.close - self.arguments.window_seconds / 2) > time.time():
                sleep_until(due)
                results = self.results.committed()
                self.diary.note(
                    "levels", window=window.number + 1, results=len(results), of=measure(self.cluster, results)
                )


def describe(window: Window) -> Json:
    results = window.results()
    return {
        "close": window.close,
        "started_s": results[0]["submitted_unix_ms"] / 1e3 - window.close if results else None,
        "first_s": results[0]["ended_unix_ms"] / 1e3 - window.close if results else None,
        "final_s": results[-1]["ended_unix_ms"] / 1e3 - window.close if window.is_settled() else None,
        "results": [job["job_id"] for job in results],
        "first": {key: results[0][key] for key in FIRST_RESULT_FIELDS} if results else None,
    }


def main() -> int:
    arguments = parse_arguments()
    if not arguments.cluster:
        isolate()
    folder = arguments.cluster or Path(tempfile.mkdtemp(prefix="xorcast-soak."))
    cluster, diary = (Cluster(arguments.program, folder.resolve()), Diary(folder / "soak.jsonl"))
    # What glibc's threads cache counts as allocated, and creeps up by over 1 MB a box.
    os.environ["GLIBC_TUNABLES"] = "glibc.malloc.tcache_count=0"
    # The folder may only just have been copied here.
    os.sync()
    disks = SmallDisks(cluster)
    try:
        Soak(arguments, cluster, diary, disks).run()
    except Violation as violation:
        sys.exit(f"{violation}\nSee {folder}")
    finally:
        if arguments.diary:
            shutil.copyfile(diary.path, arguments.diary)
        # Other machines may still need these boxes for their checks.
        if not arguments.cluster:
            cluster.start("cluster", "down").wait()
            disks.remove()
    if arguments.cluster:
        print(f"This machine's part is in {diary.path}")
        return len(diary.of("failure")) > 0
    if report(diary.notes):
        print(f"See {folder}")
        return 1
    shutil.rmtree(folder)
    return 0
