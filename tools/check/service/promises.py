"""The promises of docs/operations/operations.md, for a record of the service."""

import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from datetime import datetime

from check.clients import promises
from check.clients.evidence import Evidence
from check.clients.history import Operation
from check.common.product import Json
from check.common.readings import box_of

SCHEDULE = "load"
WINDOW_S = 10


def window_name(start: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start))


def start_of(window: str) -> int:
    return int(datetime.fromisoformat(window).timestamp())


def starts_of(job: Json) -> list[int]:
    return [start_of(window) for window in job["windows"]]


def all_starts(evidence: Evidence) -> range:
    span = evidence.of("schedule")[0].sent
    return range(span["first"], span["end"], WINDOW_S)


def pieces_of(evidence: Evidence, job: Json) -> set[str]:
    """All that collectors ever wrote for the job's windows, lost or not."""
    starts = starts_of(job)
    return {name for name, piece in evidence.contents.items() if piece["span"][0] // WINDOW_S * WINDOW_S in starts}


def results(evidence: Evidence) -> Iterator[tuple[Json, set[str]]]:
    """Each committed job that was read, and the pieces in its output."""
    for name in list(evidence.by_job):
        if (views := evidence.views(name, "committed")) and (outputs := evidence.outputs(name)):
            yield views[0].got["job"], set(outputs[0].got["output"]["files"])


def whatever_is_missing_is_named(evidence: Evidence) -> Iterator[str]:
    """So a final result has every reading, unless an operator had given some up before it was submitted."""
    for job, read in results(evidence):
        submitted = job["submitted_unix_ms"] / 1000 + evidence.skew_s
        declared = [op.sent["box"] for op in evidence.of("declare") if op.began < submitted]
        lacking = pieces_of(evidence, job) - read - pieces_lost(evidence.operations, declared)
        if hidden := sorted(piece for piece in lacking if box_of(piece) not in job["missing_boxes"]):
            yield f"{job['job_id']} lacks {hidden}, but names only {job['missing_boxes']}"
        if job["missing_boxes"] and not job["provisional"]:
            yield f"{job['job_id']} is final, but names {job['missing_boxes']}"
        if strays := read - pieces_of(evidence, job):
            yield f"{job['job_id']} read {sorted(strays)}, of other windows"


def no_result_is_empty(evidence: Evidence) -> Iterator[str]:
    """Every window here has readings. An answer from none of them would keep its slot, and name all that it lacks."""
    for job, read in results(evidence):
        if job["schedule"] and not read:
            yield f"{job['job_id']} read nothing"


def provisional_only_on_request(evidence: Evidence) -> Iterator[str]:
    for op in (op for op in evidence.of("result", "submit") if op.got.get("job", {}).get("provisional")):
        if not op.sent["takes_provisional" if op.kind == "result" else "provisional"]:
            yield f"a provisional result was given unasked: {op}"


def last_reads(evidence: Evidence, before: Operation | None = None) -> dict[int, Json]:
    reads = [op for op in evidence.of("result") if "job" in op.got and (not before or evidence.precedes(op, before))]
    return {starts_of(op.got["job"])[0]: op.got["job"] for op in reads if op.sent["takes_provisional"]}


def pieces_lost(operations: list[Operation], boxes: list[str]) -> set[str]:
    """Those that were in these boxes' spools when they were lost. Some may have been acknowledged already."""
    lost = {(op.sent["box"], name) for op in operations if op.kind == "lose" for name in op.sent["files"]}
    files = [op.sent for op in operations if op.kind == "spool" and (op.sent["box"], op.sent["name"]) in lost]
    return {piece["name"] for file in files if file["box"] in boxes for piece in file["pieces"]}


def every_window_ends_final(evidence: Evidence) -> Iterator[str]:
    """Once new spools are accepted, only a window whose lost files are not sent again waits, and it lacks only those."""
    if not (settled := evidence.of("settled")):
        yield "`record-service verify` did not finish"
        return
    excused = pieces_lost(evidence.operations, [box for op in settled for box in op.sent["but"]])
    earlier, last = last_reads(evidence, settled[0]), last_reads(evidence)
    read_by = {job["job_id"]: read for job, read in results(evidence)}
    for start in all_starts(evidence):
        if start not in earlier or last[start]["provisional"]:
            yield f"{window_name(start)} has no final result: it lacks {last.get(start, {}).get('missing_boxes')}"
            continue
        if (
            earlier[start]["provisional"]
            and pieces_of(evidence, earlier[start]) & excused <= read_by[earlier[start]["job_id"]]
        ):
            yield f"{earlier[start]['job_id']} stayed provisional with nothing lost: {earlier[start]['missing_boxes']}"
        if lacking := pieces_of(evidence, last[start]) - read_by[last[start]["job_id"]] - excused:
            yield f"{last[start]['job_id']} lacks {sorted(lacking)}, which no fault had taken"


def doubts_end_with_the_loss(evidence: Evidence) -> Iterator[str]:
    """No operator is needed for a window that began after a result had read from the box's newest spool."""
    lost_at = {op.sent["box"]: op.ended for op in evidence.of("lose")}
    for box, at in lost_at.items():
        new = {name for name, piece in evidence.contents.items() if box_of(name) == box and piece["span"][1] > at}
        back = min((job["ended_unix_ms"] / 1000 for job, read in results(evidence) if read & new), default=math.inf)
        for start in (op.sent["start"] for op in evidence.of("accept") if op.sent["box"] == box):
            if start > back + evidence.skew_s:
                yield f"the receipt of {box} for {window_name(start)} was doubted, though its spool was back"


def first_delays(evidence: Evidence) -> dict[int, float]:
    """For each window, the seconds from its close to its first result."""
    delays = defaultdict(list)
    for job in (job for job, _ in results(evidence) if job["schedule"]):
        delays[starts_of(job)[0]].append(job["ended_unix_ms"] / 1000 - starts_of(job)[0] - WINDOW_S)
    return {start: min(delays[start], default=float("inf")) for start in all_starts(evidence)}


def is_within_s(evidence: Evidence, start: int) -> bool:
    """From the middle of the window, since the log needs a moment after an outage, to the end of its slot."""
    return evidence.faults_between(start + WINDOW_S / 2, start + 2 * WINDOW_S) <= evidence.s


def slots_are_kept(evidence: Evidence) -> Iterator[str]:
    """With at most s faults a window has a result before the next one closes, whatever analysts are running."""
    for start, delay in first_delays(evidence).items():
        if delay > WINDOW_S and is_within_s(evidence, start):
            yield f"{window_name(start)} had its first result {delay:.1f} s after its close"


def analysts_get_results(evidence: Evidence) -> Iterator[str]:
    """No outage here is as long as a job's deadline."""
    for op in (op for op in evidence.of("submit") if op.outcome == "ok"):
        if not evidence.outputs(op.sent["job"]):
            last = evidence.views(op.sent["job"])[-1].got["job"]
            yield f"{op.sent['job']} has no result: it is {last['state']}, {last['reason']}"


def summarize(evidence: Evidence) -> str | None:
    """Says why, if the record is too thin to show anything."""
    jobs = list(results(evidence))
    looks = [op for op in evidence.of("look") if op.got.get("job", {}).get("phase") == "suspended"]
    pauses = Counter(job for job, _ in {(op.sent["job"], round(op.ended / WINDOW_S)) for op in looks})
    audit = evidence.of("verify")[-1].got.get("audit", [])
    changes = sum("automatic placement" in line and "takes" in line for line in audit)
    delays = [delay for start, delay in first_delays(evidence).items() if is_within_s(evidence, start)]
    losses = evidence.of("lose")
    print(
        f"{len(all_starts(evidence))} windows, {len(delays)} within s: first result after {max(delays, default=0):.1f} s at worst",
        f"{len(jobs)} results, {sum(job['provisional'] for job, _ in jobs)} of them provisional",
        f"{len(losses)} spools lost with {sum(len(op.sent['files']) for op in losses)} files",
        f"{len(pauses)} jobs seen suspended, one at {max(pauses.values(), default=0)} closes",
        f"{changes} changes of design\n",
        sep="\n",
    )
    return None if pauses and changes and delays else "no job was suspended, no design changed, or no slot was within s"


PROMISES: list[Callable[[Evidence], Iterator[str]]] = [
    promises.same_bytes_as_reference,
    promises.one_result_for_an_id,
    promises.nothing_partial,
    promises.refusals_are_clean,
    whatever_is_missing_is_named,
    no_result_is_empty,
    provisional_only_on_request,
    every_window_ends_final,
    doubts_end_with_the_loss,
    slots_are_kept,
    analysts_get_results,
]
