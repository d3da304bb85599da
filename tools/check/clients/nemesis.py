"""Breaks and mends boxes while the clients work: mostly up to s at once, now and then more, and now and then all.

On one of several machines it keeps to its own boxes and its share of s. Greater faults then come from outside.
"""

import itertools
import random
import threading

from check.clients.client import Client
from check.common.product import MENDS, Json

ROUNDS_WITHIN_S = 10
# A mended box takes a moment to be heard from again. Until then it counts among the faults.
SETTLE_S = 1.0


class Nemesis:
    def __init__(self, client: Client, s: int, seed: int, stop: threading.Event) -> None:
        self.cluster, self.record, self.s, self.stop = client.machine.own, client.record, s, stop
        self.is_alone, self.names = client.machine.is_alone, sorted(client.machine.boxes)
        self.dice = random.Random(seed + sum(op.kind == "up" for op in self.record.earlier) * 1000)
        self.broken: dict[str, str] = {}
        # Nobody can see when a wiped box has been refilled, so it counts among the faults for good.
        wipes = (op for op in self.record.earlier if op.kind == "fault" and op.sent["action"] == "wipe")
        self.wiped: set[str] = {box for op in wipes for box in op.sent["boxes"]}

    def apply(self, action: str, names: list[str]) -> None:
        def act() -> Json:
            end = self.cluster.start("cluster", "fault", action, *names).wait()
            return {"outcome": "ok" if end.code == 0 else "unknown", "message": end.stderr}

        self.record.perform("fault", {"action": action, "boxes": names}, act)

    def strike(self, count: int) -> None:
        """Often begins with the leader, and often keeps to one segment."""
        healthy = [name for name in self.names if name not in self.broken and name not in self.wiped]
        witness = self.dice.choice(healthy)
        leader = self.cluster.ask(witness, "GET", "/v1/status", wait_s=1).json().get("leader")
        self.dice.shuffle(healthy)
        if self.dice.random() < 0.5:
            boxes = self.cluster.boxes()
            healthy.sort(key=lambda name: boxes[name].segment != boxes[witness].segment)
        if self.dice.random() < 0.4:
            healthy.sort(key=lambda name: name != leader)
        kinds = [kind for kind in MENDS if kind != "wipe" or len(self.wiped) + count <= self.s // 2]
        if victims := healthy[:count]:
            self.apply(kind := self.dice.choice(kinds), victims)
            self.broken |= dict.fromkeys(victims, kind)
            self.wiped |= set(victims) if kind == "wipe" else set()

    def mend(self, names: list[str]) -> None:
        for action in ("resume", "heal", "restart"):
            if boxes := [name for name in names if MENDS[self.broken[name]] == action]:
                self.apply(action, boxes)
        self.broken = {name: kind for name, kind in self.broken.items() if name not in names}
        self.stop.wait(SETTLE_S)

    def room(self) -> int:
        return self.s - len(self.wiped | set(self.broken))

    def stay_within_s(self) -> None:
        for _ in range(ROUNDS_WITHIN_S):
            while self.room() > 0:
                self.strike(self.dice.randint(1, self.room()))
            if self.stop.wait(self.dice.uniform(1, 3)):
                return
            self.mend(self.dice.sample(sorted(self.broken), (len(self.broken) + 1) // 2))

    def go_beyond_s(self) -> None:
        while len(self.wiped | set(self.broken)) < max(self.s + 1, len(self.names) * 2 // 3):
            self.strike(self.dice.randint(1, self.s + 1))
        self.stop.wait(self.dice.uniform(2, 9))
        self.mend(sorted(self.broken))

    def kill_all(self) -> None:
        self.mend(sorted(self.broken))
        self.apply("kill", self.names)
        self.broken = dict.fromkeys(self.names, "kill")
        self.stop.wait(1)
        self.mend(self.names)

    def run(self) -> None:
        self.stop.wait(1)
        steps = [self.stay_within_s, self.go_beyond_s, self.stay_within_s, self.kill_all]
        for step in itertools.cycle(steps if self.is_alone else steps[:1]):
            if self.stop.is_set():
                break
            step()
        self.mend(sorted(self.broken))
