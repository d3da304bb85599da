"""Fault stories in which a task is done twice. Exactly one of its results may reach the output."""

import os
import signal
import time
from collections import Counter

from oracle import reference
from product import Json, require
from readings import LOAD_SQL, MINUTES_SQL, SORT_ALL_SQL, TWO_STAGE_SQL
from trial import Phases, S, Trial

NAP_S_MAX = 1.0


def events_of(report: Json) -> Counter[str]:
    return Counter(event["kind"] for event in report["timeline"])


def held_results_lost(kind: str, trial: Trial) -> Json:
    """Reducers go as they begin to store a sort's output, of which they have the only copy. Then s others lose their disks."""
    trial.up()
    trial.load()
    expected = reference(trial.program, trial.workload.folder / "input", SORT_ALL_SQL, trial.folder)
    leader, voters = trial.roles()
    victims, phases = trial.pick(S, but=[leader, *voters]), Phases(trial.log(leader))
    job = trial.submit("job", sql=SORT_ALL_SQL)
    phases.wait_for("output", job)
    trial.strike(kind, trial.named(victims), time.time)
    report = trial.expect_reference("job", job, expected)
    require(kind == "slow" or events_of(report)["result_lost"], "the test is void: no held result was lost")
    if kind != "wipe":
        trial.mend(kind, victims)
    trial.fault("wipe", trial.pick(S, report["output_copies"]))
    trial.expect_reference("job", trial.submit("job", sql=SORT_ALL_SQL), expected)
    return {"results_lost": events_of(report)["result_lost"]}


def stragglers_wake(trial: Trial) -> Json:
    """Up to s boxes nap for about as long as it takes to copy their tasks, and then race the copies."""
    trial.up()
    trial.load()
    boxes, events = trial.named(trial.pick(2 * S, but=[trial.roles()[0]])), Counter[str]()
    for number, sql in enumerate([LOAD_SQL, TWO_STAGE_SQL, SORT_ALL_SQL, MINUTES_SQL]):
        expected = reference(trial.program, trial.workload.folder / "input", sql, trial.folder)
        job, began = trial.submit(f"job{number}", sql=sql), time.monotonic()
        while job.is_running() and time.monotonic() - began < 30:
            nappers = [box.pid for box in trial.dice.sample(boxes, trial.dice.randint(1, S)) if box.pid]
            for sent in (signal.SIGSTOP, signal.SIGCONT):
                for pid in nappers:
                    os.kill(pid, sent)
                time.sleep(trial.dice.uniform(0, NAP_S_MAX))
        events += events_of(trial.expect_reference(f"job{number}", job, expected))
    require(events["straggler"], "the test is void: no task was copied")
    return {"stragglers": events["straggler"]}
