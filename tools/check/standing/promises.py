"""The promises of docs/reference/collectors.md, docs/reference/schedules.md and docs/internals/standing.md, for a record of standing jobs."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import cache

from check.clients import promises
from check.clients.evidence import Evidence
from check.common.product import Json
from check.common.readings import TABLE, box_of
from check.service import promises as service_promises
from check.service.promises import starts_of, window_name
from check.standing import workload
from check.standing.answers import Answers

RESULTS = "results.load"
SLOT_S = 10
PATHS = ("results_reused", "tasks_moved", "bytes_reused")
answers_by_record: dict[int, Answers] = {}
"""A record's forgeries share its answers."""


def span_of(evidence: Evidence) -> Json:
    return evidence.of("standing")[0].sent


@cache
def files_of(evidence: Evidence) -> dict[str, Json]:
    return {op.sent["name"]: op.sent for op in evidence.of("deliver")}


def times_taken(evidence: Evidence) -> dict[str, float]:
    return {op.sent["name"]: op.began for op in evidence.of("taken")}


def times_withdrawn(evidence: Evidence) -> dict[str, float]:
    return {op.sent["name"]: op.ended for op in evidence.of("withdraw") if op.outcome == "ok"}


@cache
def jobs_of(evidence: Evidence) -> dict[str, Json]:
    """Each committed job, with the `tables` that it says it pinned, in the order of the log."""
    inputs = {op.sent["job"]: op.got["tables"] for op in evidence.of("input") if op.outcome == "ok"}
    jobs = [
        views[0].got["job"] | {"tables": tables}
        for name, tables in inputs.items()
        if (views := evidence.views(name, "committed"))
    ]
    return {job["job_id"]: job for job in sorted(jobs, key=lambda job: job["position"])}


def over_readings(evidence: Evidence) -> Iterator[tuple[Json, int, set[str]]]:
    """Each with its window and its files."""
    for job in (job for job in jobs_of(evidence).values() if TABLE in job["tables"]):
        yield job, starts_of(job)[0], {name for name, _ in job["tables"][TABLE]}


@cache
def written_for(evidence: Evidence, window: int) -> dict[str, int]:
    """The files that have rows of the window, and how many."""
    counts = {name: workload.rows_by_window(file).get(window) for name, file in files_of(evidence).items()}
    return {name: rows for name, rows in counts.items() if rows}


def same_bytes_as_duckdb(evidence: Evidence) -> Iterator[str]:
    if (key := id(evidence.references)) not in answers_by_record:
        lookups = [op.sent["name"] for op in evidence.of("lookup")]
        files, window_s = list(files_of(evidence).values()), span_of(evidence)["window_s"]
        answers_by_record[key] = Answers(files, lookups, sorted(evidence.segments), window_s)
    jobs = jobs_of(evidence)
    for name in (name for name in list(evidence.by_job) if evidence.views(name, "committed")):
        if name not in jobs or not evidence.outputs(name) or set(jobs[name]["tables"].get(RESULTS, [])) - jobs.keys():
            yield f"{name} committed, but its output or its input cannot be read"
        elif evidence.outputs(name)[0].got["output"]["sha256"] != answers_by_record[key].digest(name, jobs):
            yield f"{name} differs from DuckDB's answer. It had {jobs[name]['events']}"


def files_count_whole_and_once(evidence: Evidence) -> Iterator[str]:
    for job, window, _ in over_readings(evidence):
        pinned = Counter((name, rows) for name, rows in job["tables"][TABLE])
        if strays := pinned - Counter(written_for(evidence, window).items()):
            yield f"{job['job_id']} has {sorted(strays)} twice, in part, or from another window"


def final_means_vouched_for(evidence: Evidence) -> Iterator[str]:
    """A result has every file that a box's first receipt names, and no wrong one, or else names that box."""
    files = files_of(evidence)
    owed: defaultdict[int, dict[str, list[str]]] = defaultdict(dict)
    for name, file in files.items():
        for window, names in file["receipts"]:
            owed[window].setdefault(box_of(name), names)
    for job, window, read in over_readings(evidence):
        short = {box for box in evidence.segments if box not in owed[window] or set(owed[window][box]) - read}
        short |= {box_of(name) for name in read if files[name]["is_wrong"]}
        if short - set(job["missing_boxes"]) or (job["missing_boxes"] and not job["provisional"]):
            yield f"{job['job_id']} is short of {sorted(short)}: {job['provisional']=}, {job['missing_boxes']=}"


def acknowledged_is_read(evidence: Evidence) -> Iterator[str]:
    """A job reads what had left the spools before it was submitted, but not what had been withdrawn.

    A provisional one may leave out segments that it names, and after more than s faults at once, files that it names
    if over s of their segment's boxes failed.
    """
    taken, withdrawn = times_taken(evidence), times_withdrawn(evidence)
    for job, window, read in over_readings(evidence):
        before = job["submitted_unix_ms"] / 1000 - evidence.skew_s
        span = window, job["submitted_unix_ms"] / 1000
        beyond_s = {it for it in set(evidence.segments.values()) if len(evidence.struck_on(it, *span)) > evidence.s}
        named = job["left_out_files"] if evidence.faults_between(*span) > evidence.s else []
        unreadable = (file for file in named if evidence.segments[file["node"]] in beyond_s)
        left_out = {file["name"].removesuffix(".csv") for file in unreadable}
        for name in written_for(evidence, window):
            if name in read and withdrawn.get(name, math.inf) < before:
                yield f"{job['job_id']} read {name}, which had been withdrawn"
            is_left_out = name in left_out or evidence.segments[box_of(name)] in job["left_out_segments"]
            is_excused = files_of(evidence)[name]["is_wrong"] or (is_left_out and job["provisional"])
            if name not in read and not is_excused and taken.get(name, math.inf) < before:
                yield f"{job['job_id']} lacks {name}, which had been acknowledged"


def window_keeps_its_lookup(evidence: Evidence) -> Iterator[str]:
    firsts: dict[int, Json] = {}
    for job, window, _ in over_readings(evidence):
        version = job["schedule"] and job["tables"].get("meters")
        if version and (first := firsts.setdefault(window, job))["tables"]["meters"] != version:
            yield f"{job['job_id']} has another lookup version than {first['job_id']}"


def roll_ups_are_honest(evidence: Evidence) -> Iterator[str]:
    """One reads a result of each window at most, and is final only if it reads a final one of each."""
    jobs, window_s = jobs_of(evidence), span_of(evidence)["window_s"]
    for job in (job for job in jobs.values() if RESULTS in job["tables"]):
        (start,), read = starts_of(job), [jobs[name] for name in job["tables"][RESULTS] if name in jobs]
        owed = Counter(start + turn * window_s for turn in range(workload.ROLL_UP_WINDOWS if job["schedule"] else 1))
        windows = Counter(starts_of(it)[0] for it in read)
        if windows - owed:
            yield f"{job['job_id']} read {job['tables'][RESULTS]}"
        if not job["provisional"] and (owed - windows or any(it["provisional"] for it in read)):
            yield f"{job['job_id']} is final, but read {job['tables'][RESULTS]}"


def final_results_read_by_hand(evidence: Evidence) -> Iterator[tuple[Json, Json]]:
    jobs = jobs_of(evidence)
    for job in (job for job in jobs.values() if not job["schedule"]):
        read = (jobs[name] for name in job["tables"].get(RESULTS, []) if name in jobs)
        yield from ((job, result) for result in read if not result["provisional"])


def outdated_is_provisional(evidence: Evidence) -> Iterator[str]:
    """To a job by hand, a final result is provisional if a file has come or gone since, and only then."""
    files, taken, withdrawn = files_of(evidence), times_taken(evidence), times_withdrawn(evidence)
    for job, result in final_results_read_by_hand(evidence):
        read = {name for name, _ in result["tables"][TABLE]}
        unread = written_for(evidence, starts_of(result)[0]).keys() - read
        begun = [op.began for op in evidence.of("deliver") if op.sent["name"] in unread]
        begun += [op.began for op in evidence.of("withdraw") if op.sent["name"] in read]
        done = [taken[name] for name in unread & taken.keys() if not files[name]["is_wrong"]]
        done += [withdrawn[name] for name in read & withdrawn.keys()]
        if job["provisional"] and min(begun, default=math.inf) > job["ended_unix_ms"] / 1000 + evidence.skew_s:
            yield f"{job['job_id']} is provisional, though {result['job_id']} was final and current"
        if not job["provisional"] and min(done, default=math.inf) < job["submitted_unix_ms"] / 1000 - evidence.skew_s:
            yield f"{job['job_id']} is final, though {result['job_id']} was outdated"


def newest_never_goes_back(evidence: Evidence) -> Iterator[str]:
    """Of those who take provisional results, nobody gets an older one than somebody had before."""
    asked = [op for op in evidence.of("result") if op.sent["takes_provisional"] and "window" not in op.sent]
    for schedule in {op.sent["schedule"] for op in asked}:
        answers = [op for op in asked if op.sent["schedule"] == schedule and "job" in op.got]
        age = {id(op): (starts_of(op.got["job"]), op.got["job"]["position"]) for op in answers}
        coming, newest = sorted(answers, key=lambda op: -op.ended), None
        for op in answers:
            while coming and coming[-1].ended + evidence.skew_s < op.began:
                newest = max(coming.pop(), newest or answers[0], key=lambda it: age[id(it)])
            if newest and evidence.precedes(newest, op) and age[id(op)] < age[id(newest)]:
                yield f"{op.sent['job']} was served after {newest.sent['job']}: {op}"


def every_window_ends_whole(evidence: Evidence) -> Iterator[str]:
    """Its last result is final, and has every right file. Its roll-up reads that result."""
    span, jobs, files = span_of(evidence), jobs_of(evidence), files_of(evidence)
    if len(settled := evidence.of("settled")) < len(evidence.boxes_on):
        yield "`record-standing verify` did not finish"
        return
    reads = [op for op in evidence.of("result") if "job" in op.got and op.began > settled[-1].began]
    last = {(op.sent["schedule"], starts_of(op.got["job"])[0]): jobs.get(op.sent["job"]) for op in reads}
    for schedule in workload.schedules(span["window_s"]):
        step = schedule.get("every_s") or span["window_s"]
        for start in range(span["first"], span["end"], step):
            if not (job := last.get((schedule["name"], start))) or job["provisional"]:
                yield f"{schedule['name']} has no final result for {window_name(start)}: {job and job['job_id']}"
                continue
            if RESULTS in job["tables"]:
                under = (last.get(("load", it)) for it in range(start, start + step, span["window_s"]))
                owed, read = {it["job_id"] for it in under if it}, set(job["tables"][RESULTS])
            else:
                owed = {name for name in written_for(evidence, start) if not files[name]["is_wrong"]}
                read = {name for name, _ in job["tables"][TABLE]}
            if owed != read:
                yield f"{job['job_id']} is the last result, but differs by {sorted(owed ^ read)}"


def first_delays(evidence: Evidence) -> dict[int, float]:
    """For each window that closed within s faults, the seconds to the first schedule's first result."""
    span, delays = span_of(evidence), {}
    jobs = [job for job in jobs_of(evidence).values() if job["schedule"] == "load"]
    for close in range(span["first"] + span["window_s"], span["end"] + 1, span["window_s"]):
        ends = [job["ended_unix_ms"] / 1000 for job in jobs if starts_of(job) == [close - span["window_s"]]]
        if evidence.faults_between(close - SLOT_S / 2, close + SLOT_S) <= evidence.s:
            delays[close] = min(ends, default=math.inf) - close
    return delays


def slots_are_kept(evidence: Evidence) -> Iterator[str]:
    for close, delay in first_delays(evidence).items():
        if delay > SLOT_S:
            yield f"the close at {window_name(close)} had its first result after {delay:.1f} s"


def summarize(evidence: Evidence) -> str | None:
    """Says why, if the record is too thin to show anything."""
    jobs, delays = list(jobs_of(evidence).values()), sorted(first_delays(evidence).values())
    print(
        f"{len(files_of(evidence))} files, {len(evidence.of('withdraw'))} withdrawals, {len(evidence.of('lookup'))} lookups",
        f"{len(jobs)} results, {sum(job['provisional'] for job in jobs)} of them provisional,"
        f" {sum(RESULTS in job['tables'] for job in jobs)} over results",
        f"{len(delays)} closes within s, with first results after {' '.join(f'{it:.1f}' for it in delays)} s\n",
        sep="\n",
    )
    untried = [path for path in PATHS if not any(path in job["events"] for job in jobs)]
    return f"no job had {untried}" if untried else None


PROMISES: list[Callable[[Evidence], Iterator[str]]] = [
    same_bytes_as_duckdb,
    promises.one_result_for_an_id,
    promises.no_stale_answers,
    promises.nothing_partial,
    promises.refusals_are_clean,
    service_promises.provisional_only_on_request,
    files_count_whole_and_once,
    final_means_vouched_for,
    acknowledged_is_read,
    window_keeps_its_lookup,
    roll_ups_are_honest,
    outdated_is_provisional,
    newest_never_goes_back,
    every_window_ends_whole,
    slots_are_kept,
]
