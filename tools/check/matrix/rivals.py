"""Fault stories in which a task is done twice. Exactly one of its results may reach the output."""

import os
import signal
import time
from collections import Counter

from check.common.oracle import reference
from check.common.product import Json, require
from check.common.readings import LOAD_SQL, MINUTES_SQL, SORT_ALL_SQL, TWO_STAGE_SQL
from check.matrix.trial import JOB_S_MAX, Phases, S, Trial

NAP_S_MAX = 1.5
ROUNDS = 2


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
    input_dir, events = trial.workload.folder / "input", Counter[str]()
    queries = [LOAD_SQL, TWO_STAGE_SQL, SORT_ALL_SQL, MINUTES_SQL]
    expected = {sql: reference(trial.program, input_dir, sql, trial.folder) for sql in queries}
    for number, sql in enumerate(queries * ROUNDS):
        leader, _ = trial.roles()
        phases, job = Phases(trial.log(leader)), trial.submit(f"job{number}", sql=sql)
        phases.wait_for("shuffle", job)
        deadline = time.monotonic() + JOB_S_MAX
        while job.is_running() and time.monotonic() < deadline:
            nappers = [box.pid for box in trial.named(trial.pick(trial.dice.randint(1, S), but=[leader])) if box.pid]
            for sent in (signal.SIGSTOP, signal.SIGCONT):
                time.sleep(trial.dice.uniform(0, NAP_S_MAX if sent == signal.SIGCONT else NAP_S_MAX / 3))
                for pid in nappers:
                    os.kill(pid, sent)
        events += events_of(trial.expect_reference(f"job{number}", job, expected[sql]))
    require(events["straggler"] + events["down"], "the test is void: no task was copied")
    return {kind: events[kind] for kind in ("straggler", "down", "result_lost")}
