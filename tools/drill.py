#!/usr/bin/env python3
"""Deploys a 2 x 8 grid in network namespaces as docs/operations/deployment.md says, and disturbs it while a schedule runs.

Every box is restarted in turn, three lose power, and then the leader is revoked. Each window must have a result within
its slot, and in the end a final one with the bytes of `xorcast reference`. Needs root and iproute2.
"""

import argparse
import hashlib
import json
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

from namespaces import Segments

SEGMENTS, HOSTS, WINDOW_S, METERS = 2, 8, 10, 200
BOXES = [f"sub-{i:02}" for i in range(SEGMENTS * HOSTS)]
EXAMPLES = Path(__file__).resolve().parent.parent / "examples"
WAIT_S_MAX = 180


def stamp(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def wait(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_S_MAX
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"it never came true that {what}")
        time.sleep(0.3)


class Drill:
    def __init__(self, program: Path, segments: Segments, user: str, work: Path) -> None:
        self.program, self.segments, self.user, self.work = str(program), segments, user, work
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.installed: dict[str, str] = {}
        self.collecting = set(BOXES)
        self.windows: list[int] = []
        self.sends_receipts = True
        self.is_over = threading.Event()

    def attempt(self, words: str) -> subprocess.CompletedProcess[str]:
        command = [*self.segments.inside("fabric", ""), self.program, *words.split()]
        return subprocess.run(command, cwd=self.work, capture_output=True, text=True, check=False)

    def xorcast(self, words: str) -> str:
        done = self.attempt(words)
        if done.returncode:
            sys.exit(f"xorcast {words}: {done.stdout}{done.stderr}")
        return done.stdout

    def install(self, name: str) -> None:
        home = self.work / name
        (home / "spool/readings").mkdir(parents=True)
        shutil.copy(self.work / f"grid/boxes/{name}.toml", home / "box.toml")
        subprocess.run(["chown", "-R", f"{self.user}:", home], check=True)

    def start(self, name: str) -> None:
        as_the_unit = f"setpriv --reuid {self.user} --regid {self.user} --clear-groups --no-new-privs"
        lease = "--inh-caps +lease --ambient-caps +lease --bounding-set -all,+lease"
        node = "node --config box.toml --data-dir data --spool-dir spool --json-logs"
        enter = self.segments.inside(BOXES.index(name), f"{as_the_unit} {lease}")
        with (self.work / f"{name}.log").open("a") as log:
            command = [*enter, self.installed.get(name, self.program), *node.split()]
            self.running[name] = subprocess.Popen(command, cwd=self.work / name, stderr=log)

    def stop(self, name: str) -> None:
        process = self.running.pop(name)
        process.terminate()
        process.wait()

    def stop_all(self) -> None:
        self.is_over.set()
        for name in list(self.running):
            self.stop(name)

    def wait_until_well(self) -> None:
        checks = ["ok    reachability", "ok    leader", "ok    multicast"]

        def is_well() -> bool:
            report = self.attempt("doctor --cluster grid").stdout
            return all(check in report for check in checks)

        wait("the doctor is content", is_well)

    def collect(self, start: int) -> None:
        """Writes each box's readings as a window closes, whether or not the box runs."""
        while not self.is_over.wait(start + WINDOW_S - time.time()):
            times = [stamp(second) for second in range(start, start + WINDOW_S)]
            (self.work / f"input/{start}").mkdir(parents=True)
            for name in sorted(self.collecting):
                first = BOXES.index(name) * METERS
                rows = "".join(
                    f"F{meter % 40:02},{meter},{at},0,{random.uniform(0, 9):.3f},0.5,230.1\n"
                    for meter in range(first, first + METERS)
                    for at in times
                )
                text = "feeder_id,meter_id,ts,rev,kw,kvar,volts\n" + rows
                (self.work / f"input/{start}/{name}.csv").write_text(text)
                self.deliver(name, f"{start}.csv", text)
                if self.sends_receipts:
                    receipt = f"{hashlib.sha256(text.encode()).hexdigest()}  {start}.csv\n"
                    self.deliver(name, f"{stamp(start)}.receipt", receipt)
            self.windows.append(start)
            start += WINDOW_S

    def deliver(self, box: str, name: str, text: str) -> None:
        draft = self.work / box / "spool/readings/.draft"
        draft.write_text(text)
        draft.rename(draft.with_name(name))

    def let_pass(self, windows: int) -> None:
        goal = len(self.windows) + windows
        wait("windows close", lambda: len(self.windows) >= goal)

    def deploy(self) -> None:
        rows = [f"{name},{self.segments.address(i)},{i // HOSTS},200" for i, name in enumerate(BOXES)]
        (self.work / "inventory.csv").write_text("\n".join(["name,address,segment,mbps", *rows]))
        schema = (EXAMPLES / "schema.sql").read_text().strip().rstrip(";")
        (self.work / "schema.sql").write_text(f"{schema} WITH (window_seconds = {WINDOW_S})")
        shutil.copy(EXAMPLES / "feeder_load.sql", self.work)
        self.xorcast("cluster init --cluster grid --inventory inventory.csv -s 3")
        for name in BOXES:
            self.install(name)
            self.start(name)
        self.found()
        self.wait_until_well()
        self.xorcast("table create --cluster grid --schema schema.sql")
        options = "--lookback 0 --key feeder_id --count readings"
        self.xorcast(f"schedule set --cluster grid --name load --sql feeder_load.sql {options}")
        threading.Thread(target=self.collect, args=[(int(time.time()) // WINDOW_S + 1) * WINDOW_S], daemon=True).start()

    def found(self) -> None:
        # The client gives up at once if no box listens yet.
        while "cluster found" not in self.attempt("status --cluster grid").stdout and all(
            process.poll() is None for process in self.running.values()
        ):
            time.sleep(0.3)
        self.xorcast("cluster found --cluster grid")

    def cut_power(self, indexes: list[int]) -> None:
        """Unlike a stopped program, a box without power leaves ARP unanswered, and datagrams for it pile up."""
        for i in indexes:
            self.stop(BOXES[i])
            self.segments.run(i, "ip link set eth0 arp off")
        for i in range(len(BOXES)):
            self.segments.run(i, "ip neigh flush all")
        self.let_pass(2)
        for i in indexes:
            self.segments.run(i, "ip link set eth0 arp on")
            self.start(BOXES[i])
        self.wait_until_well()

    def disturb(self) -> None:
        self.let_pass(2)
        for name in BOXES:
            self.stop(name)
            time.sleep(3)
            self.start(name)
            self.wait_until_well()
        self.cut_power([1, 2, 3])
        self.let_pass(1)
        leader = json.loads(self.xorcast("status --cluster grid --json"))["leader"]
        self.collecting.remove(leader)
        wait("its spool is empty", lambda: not any((self.work / leader / "spool").rglob("*.csv")))
        began = time.monotonic()
        advice = self.xorcast(f"cluster revoke --cluster grid {leader}")
        print(f"{advice}Revoking {leader}, the leader, took {time.monotonic() - began:.1f} s.")
        self.let_pass(2)
        self.xorcast(f"table stop-feeding --cluster grid --table readings --node n{BOXES.index(leader):03}")
        self.let_pass(2)
        wait("the revoked box stops", lambda: self.running[leader].poll() is not None)
        self.is_over.set()

    def check_final_results(self) -> None:
        for start in self.windows:
            fetch = f"schedule result --cluster grid --name load --window {stamp(start)} --output result.csv"
            wait(f"{stamp(start)} is final", lambda fetch=fetch: not self.attempt(fetch).returncode)  # type: ignore[misc]
            self.xorcast(f"reference --input input/{start} --schema schema.sql --sql feeder_load.sql --output want.csv")
            if (self.work / "result.csv").read_bytes() != (self.work / "want.csv").read_bytes():
                sys.exit(f"the final result of {stamp(start)} differs from the reference run")

    def judge(self) -> None:
        self.check_final_results()
        jobs = json.loads(self.xorcast("job list --cluster grid --limit 1000 --json"))
        jobs = [job for job in jobs if job["schedule"]]
        delays, provisional = [], 0
        for start in self.windows:
            own = [job for job in jobs if datetime.fromisoformat(job["windows"][0]).timestamp() == start]
            first = min((job for job in own if job["state"] == "committed"), key=lambda job: job["ended_unix_ms"])
            delays.append(first["ended_unix_ms"] / 1000 - start - WINDOW_S)
            provisional += first["provisional"]
        print(f"All {len(delays)} windows are final and right. {provisional} had a provisional result first.")
        print(f"From close to first result: median {statistics.median(delays):.1f} s, worst {max(delays):.1f} s.")
        print(self.attempt("doctor --cluster grid").stdout, end="")
        if max(delays) > WINDOW_S:
            sys.exit(f"a slot of {WINDOW_S} s was missed: {[round(delay, 1) for delay in delays]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--user", default="root", help="who runs the boxes")
    parser.add_argument("--namespaces", metavar="PREFIX", help="use these, laid out as namespaces.py would")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="work here, and leave the logs")
    args = parser.parse_args()
    with ExitStack() as cleanup:
        work = args.keep or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        work.mkdir(exist_ok=True)
        work.chmod(0o755)
        segments = Segments(args.namespaces or f"drill{random.randrange(10**6)}", SEGMENTS, HOSTS)
        if not args.namespaces:
            segments.make(cleanup)
        drill = Drill(args.program.resolve(), segments, args.user, work.resolve())
        cleanup.callback(drill.stop_all)
        drill.deploy()
        drill.disturb()
        drill.judge()


if __name__ == "__main__":
    main()
