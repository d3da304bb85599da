"""The faults of a day: a changing set of faulty boxes, and a few larger events on top of them.

Every machine draws the same timetable from the seed, and carries out the part that falls on its own boxes.
"""

import json
import random
import subprocess
import time
from dataclasses import dataclass, replace
from itertools import cycle

from check.common.disks import SmallDisks
from check.common.product import MENDS, Cluster, Violation, eventually
from check.soak.collectors import sleep_until
from check.soak.diary import Diary

EVENTS = {"rolling-restart": 0.05, "power-cut": 0.3, "wipe": 0.45, "full-disk": 0.6, "segment-cut": 0.75}
"""When each begins, as a share of the day. Those that restart every box come first, or they would hide a leak."""
ROLLING_RESTART_SHARE = 0.2
EVENT_WINDOWS = 2
STATUS_S_MAX = 300
ON_A_VOTER = {"wipe", "full-disk"}


@dataclass(frozen=True)
class Fault:
    action: str
    boxes: tuple[str, ...]
    begin: float
    end: float
    event: str = ""

    def overlaps(self, other: "Fault") -> bool:
        return self.begin <= other.end and other.begin <= self.end


@dataclass(frozen=True)
class Day:
    segments: dict[str, int]
    """By box, for the whole grid."""
    begin: float
    end: float
    window_s: int

    def timetable(self, seed: int, events: list[str], faulty: int, fault_windows: float) -> list[Fault]:
        draw, kinds = random.Random(seed), cycle(["kill", "pause", "slow", "cut"])
        faults = [fault for event in events if event != "rolling-restart" for fault in self.event(event, draw)]
        for _ in range(faulty):
            begin, end = self.begin, self.end + self.window_s
            while begin < end:
                span_s = draw.uniform(0.5, 1.5) * fault_windows * self.window_s
                fault = Fault(next(kinds), (), begin, min(end, begin + span_s))
                faults.append(replace(fault, boxes=(draw.choice(self.spared(faults, fault)),)))
                begin = fault.end
        if "rolling-restart" in events:
            faults += [it for it in self.event("rolling-restart", draw) if it.boxes[0] in self.spared(faults, it)]
        return faults

    def spared(self, faults: list[Fault], during: Fault) -> list[str]:
        """A cure for one fault must not end another."""
        certain = (fault for fault in faults if fault.event not in {*ON_A_VOTER, "power-cut"})
        return sorted(set(self.segments) - {box for fault in certain if fault.overlaps(during) for box in fault.boxes})

    def event(self, event: str, draw: random.Random) -> list[Fault]:
        begin = self.begin + (self.end - self.begin) * EVENTS[event]
        end, boxes = begin + EVENT_WINDOWS * self.window_s, tuple(self.segments)
        if event == "rolling-restart":
            step_s = (self.end - self.begin) * ROLLING_RESTART_SHARE / len(boxes)
            turns = enumerate(draw.sample(boxes, len(boxes)))
            return [Fault("restart", (box,), begin + i * step_s, begin + i * step_s, event) for i, box in turns]
        if event == "power-cut":
            return [Fault(event, boxes, begin, begin + self.window_s, event)]
        if event in ON_A_VOTER:
            # Voters change, so this box only stands for its machine, which picks one when the time comes.
            return [Fault(event, (draw.choice(boxes),), begin, end, event)]
        segment = draw.choice(list(self.segments.values()))
        return [Fault("cut", tuple(box for box in boxes if self.segments[box] == segment), begin, end, event)]


class Weather:
    def __init__(
        self, cluster: Cluster, day: Day, faults: list[Fault], diary: Diary, up: list[str], disks: SmallDisks
    ) -> None:
        self.cluster, self.day, self.faults, self.diary, self.up, self.disks = (cluster, day, faults, diary, up, disks)
        self.here = set(cluster.boxes())
        self.in_force: dict[Fault, list[str]] = {}

    def run(self) -> None:
        """Returns with every box mended. After a power cut, the faults that are due begin again."""
        own = [fault for fault in self.faults if self.here.intersection(fault.boxes) and fault.end >= time.time()]
        changes = [(fault.begin, False, fault) for fault in own] + [(fault.end, True, fault) for fault in own]
        for at, is_end, fault in sorted(changes, key=lambda change: change[:2]):
            sleep_until(at)
            try:
                if not is_end:
                    self.strike(fault)
                elif fault in self.in_force:
                    self.mend(fault)
            except (Violation, OSError, subprocess.CalledProcessError) as error:
                self.diary.note("failure", text=f"{fault.action}: {error}")

    def strike(self, fault: Fault) -> None:
        boxes = [self.voter(fault)] if fault.action in ON_A_VOTER else sorted(self.here.intersection(fault.boxes))
        if fault.action == "power-cut":
            self.cluster.run("cluster", "down")
        elif fault.action == "full-disk":
            self.disks.fill(boxes[0])
        elif not self.is_dark():
            self.cluster.fault(fault.action, boxes)
        self.in_force[fault] = boxes
        self.diary.note("struck", action=fault.action, event=fault.event, boxes=boxes, due=fault.begin)

    def mend(self, fault: Fault) -> None:
        boxes = self.in_force.pop(fault)
        if fault.action == "power-cut":
            self.cluster.run(*self.up)
            for other in list(self.in_force):
                self.strike(other)
        elif fault.action == "full-disk":
            self.disks.make_room(boxes[0])
        elif fault.action in MENDS and not self.is_dark():
            self.cluster.fault(MENDS[fault.action], boxes)
        self.diary.note("mended", action=fault.action, event=fault.event, boxes=boxes, due=fault.end)

    def is_dark(self) -> bool:
        return any(fault.action == "power-cut" for fault in self.in_force)

    def voter(self, fault: Fault) -> str:
        """In a grid so small that every voter here has a fault coming, one of them gets both."""
        spared = self.day.spared(self.faults, fault)
        status = eventually(
            lambda: self.cluster.start("status", "--json").wait().stdout, STATUS_S_MAX, "no box answers"
        )
        boxes = [box for box in json.loads(status)["boxes"] if box["name"] in self.here]
        return str(max(boxes, key=lambda box: (box["is_voter"], box["name"] in spared, box["is_up"]))["name"])
