"""Fault stories that do not fit the grid of choices, kinds and moments."""

import json
import resource
import shutil
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from check.common.oracle import reference
from check.common.packs import holders_by_chunk, pack_names, packs_of
from check.common.product import MENDS, Box, Json, eventually, require
from check.common.readings import TWO_STAGE_SQL
from check.matrix.rivals import held_results_lost, stragglers_wake
from check.matrix.spool import boxes_fail_while_spooling, lost_files_resent
from check.matrix.trial import (
    NAMES,
    SEGMENT_BOXES,
    WINDOW,
    Phases,
    S,
    Trial,
    spin_until,
)

OTHER_SQL = "SELECT count(*) AS readings FROM readings"
DEADLINE_S = 5
OVERRUN_S_MAX = 15
# A client gives up after 30 s without an answer, or after 120 s once the job is in the log.
REFUSAL_S_MAX = 140
INGEST_DELAY_S_MAX = 3
STORED_TIMES_MAX = 6
# Restoring is over when no pack has come for longer than a new leader waits before its first audit.
RESTORE_QUIET_S = 35


def airtime(trial: Trial, *classes: str) -> int:
    segments = json.loads(trial.run("cluster", "traffic"))["segments"]
    return sum(segment["by_class"].get(name, 0) for segment in segments for name in classes)


def holder_missed_chunks(trial: Trial) -> Json:
    """The sleepers are paused too late to be left out of the cell. Then the enemy kills their fellow holders."""
    trial.up()
    sleepers = trial.pick(3, NAMES[1:SEGMENT_BOXES])
    with ThreadPoolExecutor() as pool:
        loading = pool.submit(trial.load, [name for name in NAMES if name not in sleepers])
        eventually(lambda: pack_names(trial.boxes()[sleepers[0]]), 60, "nothing is stored", every_s=0.002)
        trial.strike("pause", trial.named(sleepers), time.time)
        loading.result()
    trial.fault("resume", sleepers)
    trial.complete("back")
    chunks = holders_by_chunk(trial.named(NAMES[:SEGMENT_BOXES])).values()
    short = [holders for holders in chunks if len(holders) < 3]
    require(short, "the test is void: no holder missed a chunk")
    fellows = list(dict.fromkeys(box for holders in short for box in sorted(holders) if box not in sleepers))
    trial.fault("kill", fellows[:S])
    trial.complete("alone")
    return {"chunks_missed": len(short)}


def exporters_die_half_way(count: int, trial: Trial) -> Json:
    """Every box exports rows to the other segment. Half way is measured by the airtime of a run without faults."""
    trial.up()
    trial.load()
    leader, _ = trial.roles()
    start = airtime(trial, "plain")
    trial.complete("rehearsal")
    whole, phases = airtime(trial, "plain") - start, Phases(trial.log(leader))
    victims = trial.named(trial.pick(count, NAMES[SEGMENT_BOXES:], but=[leader]))
    job = trial.submit("job")
    spin_until(lambda: airtime(trial, "plain") - start > 1.4 * whole, job)
    phase, sent = trial.strike("kill", victims, lambda: (phases.current(), airtime(trial, "plain") - start - whole))
    trial.expect_reference("job", job)
    return {"hit": phase, "share_exported": round(sent / whole, 2)}


def voter_rolled_back(trial: Trial) -> Json:
    """The old disk and the twelve voters that missed the commit make a majority that must not act as one."""
    trial.up()
    trial.load()
    leader, voters = trial.roles()
    amnesiac, ignorant, witnesses = voters[0], voters[1 : S + 1], [leader, *voters[S + 1 :]]
    disk, old_disk = trial.boxes()[amnesiac].data_dir, trial.folder / "old-disk"
    trial.fault("pause", [amnesiac])
    shutil.copytree(disk, old_disk)
    trial.fault("resume", [amnesiac])
    trial.fault("cut", ignorant)
    committed = trial.complete("job")
    trial.fault("cut", witnesses)
    trial.fault("wipe", [amnesiac])
    shutil.copytree(old_disk, disk, dirs_exist_ok=True)
    trial.fault("restart", [amnesiac])
    trial.fault("heal", ignorant)

    other = {"job_id": "job", "sql": OTHER_SQL, "windows": [WINDOW]}
    with ThreadPoolExecutor(32) as pool:
        late = trial.add_late_file(ignorant[0])
        for _ in range(2):
            looks = [pool.submit(trial.ask, box, "GET", "/v1/job", id="job") for box in [amnesiac, *ignorant]]
            grabs = [pool.submit(trial.ask, box, "POST", "/v1/jobs", other) for box in [amnesiac, *ignorant]]
            for look in (look.result() for look in looks):
                is_right = look.json().get("ended_unix_ms") == committed["ended_unix_ms"]
                require(look.status in (0, 503) or is_right, f"a committed job was FORGOTTEN: {look}")
            for grab in (grab.result() for grab in grabs):
                require(grab.status in (0, 409, 503), f"a committed ID was GIVEN AWAY: {grab}")
        late.wait()
    trial.fault("heal", witnesses)
    require(trial.complete("job")["ended_unix_ms"] == committed["ended_unix_ms"], "the job committed twice")
    return {"meanwhile": "waited" if look.status != 200 else "answered rightly"}


def damage(trial: Trial, path: Path) -> None:
    with path.open("r+b") as file:
        size = path.stat().st_size
        way = trial.dice.choice(["flip", "zero", "truncate"])
        if way == "truncate":
            file.truncate(trial.dice.randrange(size + 1))
            return
        for _ in range(3 if size else 0):
            file.seek(place := trial.dice.randrange(size))
            old = file.read(1 if way == "flip" else 4096)
            file.seek(place)
            file.write(bytes([old[0] ^ 16]) if way == "flip" else bytes(len(old)))


def disks_damaged(is_restarted: bool, trial: Trial) -> Json:
    """Every file of s boxes that hold an output is damaged, while they run or while they are down."""
    trial.up()
    trial.load()
    victims = trial.pick(S, trial.complete("earlier")["output_copies"])
    if is_restarted:
        trial.fault("kill", victims)
    files = [path for box in trial.named(victims) for path in sorted(box.data_dir.rglob("*")) if path.is_file()]
    for path in files:
        damage(trial, path)
    if is_restarted:
        trial.fault("restart", victims)
    report = trial.complete("job")
    for box in victims:
        answer = trial.ask(box, "GET", "/v1/job/output", id="earlier")
        require(answer.body == trial.workload.expected, f"{box} serves {answer.status}, {answer.body[:200]!r}")
    return {"files_damaged": len(files), "streams_rejected": report["counts"].get("streams_rejected")}


def disks_full(trial: Trial) -> Json:
    """The leader and eleven other boxes can write nothing. A job of two stages has to store its first result."""
    trial.up()
    trial.load()
    expected = reference(trial.program, trial.workload.folder / "input", TWO_STAGE_SQL, trial.folder)
    leader, _ = trial.roles()
    victims = trial.named([leader, *trial.pick(S - 1, but=[leader])])
    for box in victims:
        assert box.pid
        resource.prlimit(box.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    began = time.monotonic()
    report = trial.expect_reference("job", trial.submit("job", sql=TWO_STAGE_SQL), expected)
    seconds = time.monotonic() - began
    require(not {box.name for box in victims} & set(report["output_copies"]), "a full disk is listed as a copy")
    trial.add_late_file(trial.pick(1, but=[box.name for box in victims])[0]).succeed()
    return {"seconds": round(seconds, 1)}


def redundancy_restored(trial: Trial) -> Json:
    """Two rounds of s wipes leave one of a segment's boxes with its first disk."""
    trial.up()
    trial.load()
    stored = sum(len(pack.pieces) for box in trial.boxes().values() for pack in packs_of(box))
    report = trial.complete("earlier")
    ratio = stored / report["input"]["readings"]["bytes"]
    require(ratio <= STORED_TIMES_MAX, f"boxes store {ratio:.2f} times the input")
    copies = set(report["output_copies"])
    segment = max(NAMES[:SEGMENT_BOXES], NAMES[SEGMENT_BOXES:], key=lambda names: len(copies & set(names)))
    holders_first = sorted(segment, key=lambda box: box not in copies)
    first, second = holders_first[:S], holders_first[S : 2 * S]
    trial.fault("wipe", first)
    trial.fault("restart", first)
    began = changed_at = time.monotonic()
    packs = 0
    while time.monotonic() - changed_at < RESTORE_QUIET_S:
        time.sleep(0.5)
        if (now := sum(len(pack_names(box)) for box in trial.boxes().values())) != packs:
            packs, changed_at = now, time.monotonic()
    seconds = changed_at - began
    trial.fault("wipe", second)
    trial.fetch("earlier")
    trial.complete("job")
    return {"stored_times_input": round(ratio, 2), "seconds_to_restore": round(seconds)}


def leader_wakes(phase: str, trial: Trial) -> Json:
    """Requests wait in the sleeper's socket, so that it meets them before it can learn of its successor."""
    trial.up()
    trial.load()
    leader, voters = trial.roles()
    phases, sleeper = Phases(trial.log(leader)), trial.named([leader])
    job = trial.submit("job")
    phases.wait_for(phase, job)
    hit = trial.strike("pause", sleeper, phases.current)
    first, second = trial.expect_reference("job", job), trial.complete("second")
    trial.add_late_file(voters[0]).succeed()
    other = {"job_id": "second", "sql": OTHER_SQL, "windows": [WINDOW]}
    with ThreadPoolExecutor() as pool:
        looks = [pool.submit(trial.ask, leader, "GET", "/v1/job", id=name) for name in ("job", "second")]
        grab = pool.submit(trial.ask, leader, "POST", "/v1/jobs", other)
        time.sleep(0.5)
        trial.fault("resume", [leader])
    for look, report in zip((look.result() for look in looks), (first, second)):
        is_right = look.json().get("ended_unix_ms") == report["ended_unix_ms"]
        require(look.status == 503 or is_right, f"the old leader answered from STALE state: {look}")
    require(grab.result().status in (409, 503), f"the old leader gave an ID away: {grab.result()}")
    time.sleep(3)
    require(trial.complete("job")["ended_unix_ms"] == first["ended_unix_ms"], "the job committed twice")
    return {"hit": hit}


def input_out_of_reach(kind: str, is_running: bool, trial: Trial) -> Json:
    """All but one box of a segment go, and the log keeps its majority."""
    trial.up()
    trial.load()
    leader, voters = trial.roles()
    segment = NAMES[SEGMENT_BOXES:] if leader in NAMES[:SEGMENT_BOXES] else NAMES[:SEGMENT_BOXES]
    victims = trial.pick(SEGMENT_BOXES - 1, segment, but=trial.pick(1, set(segment) & set(voters)))
    phases = Phases(trial.log(leader))
    if not is_running:
        trial.fault(kind, victims)
    began, job = time.monotonic(), trial.submit("job", "--deadline", DEADLINE_S)
    if is_running:
        phases.wait_for("shuffle", job)
        trial.strike(kind, trial.named(victims), time.time)
    end = job.wait(DEADLINE_S + OVERRUN_S_MAX)
    seconds = time.monotonic() - began
    require(end.code == 4, f"the job should fail, but {end}")
    require(any(box in end.stderr for box in victims), f"the reason names no box: {end}")
    require(not trial.output("job").exists(), "a failed job left an output file")
    require(trial.ask(leader, "GET", "/v1/job/output", id="job").status == 409, "a failed job has an output")
    trial.add_late_file(leader).succeed()
    trial.mend(kind, victims)
    require(trial.complete("job")["attempt"] == 2, "the second attempt is not counted")
    return {"seconds": round(seconds, 1), "reason": end.stderr.strip()[-300:]}


def majority_lost(kind: str, trial: Trial) -> Json:
    trial.up()
    trial.load()
    leader, voters = trial.roles()
    victims, phases = [leader, *voters[:S]], Phases(trial.log(leader))
    job = trial.submit("job", "--timeout", 10)
    phases.wait_for("shuffle", job)
    trial.strike(kind, trial.named(victims), time.time)
    refused = trial.submit("other").wait(REFUSAL_S_MAX)
    require(refused.code == 4, f"without a majority, {refused}")
    require((end := job.wait()).code == 5, f"the timeout passed, but {end}")
    require(not trial.output("job").exists() and not trial.output("other").exists(), "an output file was left")
    trial.mend(kind, victims)
    trial.add_late_file(voters[-1]).succeed()
    trial.complete("job")
    require(any(box in refused.stderr.partition(": ")[2] for box in victims), f"the reason names no box: {refused}")
    return {"reason": refused.stderr.strip()[-300:]}


def every_box_killed(trial: Trial) -> Json:
    trial.up()
    trial.load()
    trial.complete("earlier")
    phases = Phases(trial.log(trial.roles()[0]))
    job = trial.submit("job")
    phases.wait_for("shuffle", job)
    hit = trial.strike("kill", trial.named(NAMES), phases.current)
    trial.fault("restart", trial.pick(len(NAMES) - 6))
    trial.expect_reference("job", job)
    trial.fetch("earlier")
    return {"hit": hit}


def ingest_does_not_wait(trial: Trial) -> Json:
    """Afterwards s further boxes die, since the acknowledgement promised that much."""
    trial.up()
    victims = trial.pick(S, but=trial.roles()[1][: S + 1] + [trial.roles()[0]])
    healthy = [name for name in NAMES if name not in victims]

    def seconds_to_ingest(window: str) -> list[float]:
        seconds = []
        for box in trial.pick(10, healthy):
            began = time.monotonic()
            trial.ingest(box, window, *trial.workload.files(box)).succeed()
            seconds.append(time.monotonic() - began)
        return seconds

    calm = seconds_to_ingest("2027-01-05T09:00Z")
    for turn, kind in enumerate(["slow", "kill", "pause", "cut"]):
        trial.fault(kind, victims[turn::4])
    faulty = seconds_to_ingest("2027-01-05T09:15Z")
    require(max(faulty) < max(calm) + INGEST_DELAY_S_MAX, f"ingest took {faulty}, against {calm}")
    trial.load(healthy)
    trial.fault("kill", trial.pick(S, healthy, but=trial.roles()[1][: S + 1] + [trial.roles()[0]]))
    trial.complete("job")
    spread = {"calm": calm, "faulty": faulty}
    return {name: f"median {statistics.median(s):.2f} s, worst {max(s):.2f} s" for name, s in spread.items()}


def scratch_of(box: Box) -> list[str]:
    """Stages' results are named packs. Spill files have no name, and show only among the open files."""
    found = [name for name in pack_names(box) if "-" in name] + [str(p) for p in (box.data_dir / "scratch").rglob("*")]
    for descriptor in Path(f"/proc/{box.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if (target := descriptor.readlink()).is_relative_to(box.data_dir / "scratch"):
                found.append(str(target))
    return found


def scratch_is_freed(trial: Trial) -> Json:
    trial.up()
    trial.load()
    expected = reference(trial.program, trial.workload.folder / "input", TWO_STAGE_SQL, trial.folder)
    leader, _ = trial.roles()
    job = trial.submit("job", sql=TWO_STAGE_SQL)
    away = trial.named(trial.pick(6, but=[leader]))
    spin_until(lambda: all(map(scratch_of, away)), job)
    held = sum(len(scratch_of(box)) for box in away)
    for turn, kind in enumerate(["kill", "pause", "cut"]):
        trial.strike(kind, away[turn::3], time.time)
    trial.expect_reference("job", job, expected)
    require(held, "the test is void: the job used no scratch space")
    for turn, kind in enumerate(["kill", "pause", "cut"]):
        trial.mend(kind, [box.name for box in away[turn::3]])
    began = time.monotonic()
    eventually(lambda: not any(map(scratch_of, trial.boxes().values())), 40, "scratch space is still in use")
    seconds = time.monotonic() - began
    sent = airtime(trial, "coded", "plain")
    time.sleep(3)
    require(airtime(trial, "coded", "plain") == sent, "boxes still shuffle for a finished job")
    return {"files_held": held, "seconds_to_free": round(seconds, 1)}


SCENARIOS: dict[str, Callable[[Trial], Json]] = {
    "holder-missed-chunks": holder_missed_chunks,
    "exporter-dies/1": partial(exporters_die_half_way, 1),
    "exporter-dies/12": partial(exporters_die_half_way, S),
    "voter-rolled-back": voter_rolled_back,
    "disks-damaged/running": partial(disks_damaged, False),
    "disks-damaged/restarted": partial(disks_damaged, True),
    "disks-full": disks_full,
    "redundancy-restored": redundancy_restored,
    "leader-wakes/shuffle": partial(leader_wakes, "shuffle"),
    "leader-wakes/output": partial(leader_wakes, "output"),
    **{
        f"input-out-of-reach/{kind}/{moment}": partial(input_out_of_reach, kind, moment == "shuffle")
        for kind in ("kill", "pause", "cut")
        for moment in ("before", "shuffle")
    },
    **{f"majority-lost/{kind}": partial(majority_lost, kind) for kind in ("kill", "pause", "cut")},
    "every-box-killed": every_box_killed,
    "ingest-does-not-wait": ingest_does_not_wait,
    "spool": boxes_fail_while_spooling,
    "lost-files-resent": lost_files_resent,
    "scratch-is-freed": scratch_is_freed,
    **{f"held-results-lost/{kind}": partial(held_results_lost, kind) for kind in MENDS},
    "stragglers-wake": stragglers_wake,
}
