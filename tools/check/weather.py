"""The faults of a day: a changing set of faulty boxes, and a few larger events."""

import random
import resource
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import cycle

from collectors import Window, sleep_until
from product import Cluster

CURES = {"kill": "restart", "pause": "resume", "slow": "heal", "cut": "heal", "wipe": "restart"}
EVENTS = ["wipe", "full-disk", "rolling-restart", "segment-cut", "power-cut"]


class Weather:
    def __init__(self, cluster: Cluster, windows: list[Window], window_s: int, faulty: int, seed: int) -> None:
        self.cluster, self.windows, self.window_s, self.faulty_count = cluster, windows, window_s, faulty
        self.random, self.kinds = random.Random(seed), cycle(["kill", "pause", "slow", "cut"])
        self.boxes = cluster.boxes()
        self.faulty: deque[tuple[str, str]] = deque()
        self.next_change = 0.0
        self.strikes = 0

    def run(self, events: list[str], fault_windows: float) -> None:
        """Returns with every box mended, once the last window has a result or has missed its slot."""
        self.change_s = self.window_s * fault_windows / max(1, self.faulty_count)
        happenings: dict[str, Callable[[], None]] = {
            "wipe": self.wipe_a_voter,
            "full-disk": self.fill_a_disk,
            "rolling-restart": self.restart_one_by_one,
            "segment-cut": self.cut_a_segment,
            "power-cut": self.cut_the_power,
        }
        start, end = self.windows[0].close - self.window_s, self.windows[-1].close
        for index, event in enumerate(events):
            self.churn_until(start + (end - start) * (index + 1) / (len(events) + 2))
            with self.trouble(event):
                happenings[event]()
        self.churn_until(end)
        while not self.windows[-1].results() and time.time() < end + self.window_s:
            time.sleep(0.1)
        self.keep_faulty(0)

    @contextmanager
    def trouble(self, event: str) -> Iterator[None]:
        began = time.time()
        print(f"{event} begins", flush=True)
        yield
        for window in self.windows:
            if began - self.window_s < window.close < time.time() + self.window_s:
                window.troubles.add(event)

    def churn(self, count: int, spared: str = "") -> None:
        if time.time() >= self.next_change:
            self.next_change = time.time() + self.change_s
            self.keep_faulty(max(0, count - 1))
        self.keep_faulty(count, spared)

    def churn_until(self, unix_s: float, room: int = 0, spared: str = "") -> None:
        while time.time() < unix_s:
            self.churn(max(0, self.faulty_count - room), spared)
            sleep_until(min(unix_s, self.next_change))

    def keep_faulty(self, count: int, spared: str = "") -> None:
        while len(self.faulty) > count:
            box, kind = self.faulty.popleft()
            self.cluster.fault(CURES[kind], [box])
        while len(self.faulty) < count:
            self.strike(self.random.choice(self.healthy(spared)), next(self.kinds))

    def healthy(self, spared: str = "") -> list[str]:
        return sorted(set(self.boxes) - {box for box, _ in self.faulty} - {spared})

    def strike(self, box: str, kind: str) -> None:
        self.cluster.fault(kind, [box])
        self.faulty.append((box, kind))
        self.strikes += 1

    def make_room(self) -> None:
        self.keep_faulty(max(0, self.faulty_count - 1))

    def wipe_a_voter(self) -> None:
        self.make_room()
        voters = [box["name"] for box in self.cluster.status()["boxes"] if box["is_voter"]]
        self.strike(self.random.choice([box for box in voters if box in self.healthy()]), "wipe")

    def fill_a_disk(self) -> None:
        """A box whose files may not grow finds every write refused."""
        self.make_room()
        box = self.cluster.boxes()[self.random.choice(self.healthy())]
        assert box.pid
        before = resource.prlimit(box.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(box.pid, resource.RLIMIT_FSIZE, (0, before[1]))
        self.churn_until(time.time() + 2 * self.window_s, room=1, spared=box.name)
        resource.prlimit(box.pid, resource.RLIMIT_FSIZE, before)

    def restart_one_by_one(self) -> None:
        for box in self.boxes:
            self.churn(max(0, self.faulty_count - 1))
            if box in self.healthy() and time.time() < self.windows[-1].close:
                self.cluster.fault("restart", [box])

    def cut_a_segment(self) -> None:
        """The other boxes are mended first, or a small grid would lose its majority."""
        self.keep_faulty(0)
        segment = self.random.choice(list(self.boxes.values())).segment
        cut = [box.name for box in self.boxes.values() if box.segment == segment]
        self.cluster.fault("cut", cut)
        time.sleep(2 * self.window_s)
        self.cluster.fault("heal", cut)

    def cut_the_power(self) -> None:
        self.cluster.fault("kill", self.boxes)
        self.faulty.clear()
        time.sleep(self.window_s)
        self.cluster.run("cluster", "up")
