"""Forges a sound record in one small way at a time. The promise that the forgery breaks must complain."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import replace

from check.clients import promises
from check.clients.evidence import Evidence, content_of
from check.clients.history import Operation
from check.common.product import sha256

Forgery = Callable[[Evidence], None]
Forgeries = list[tuple[Forgery, Callable[[Evidence], Iterator[str]]]]
FORGERIES: Forgeries = []


def breaks(promise: Callable[[Evidence], Iterator[str]], among: Forgeries = FORGERIES) -> Callable[[Forgery], Forgery]:
    def note(forgery: Forgery) -> Forgery:
        among.append((forgery, promise))
        return forgery

    return note


def last_result(evidence: Evidence) -> Operation:
    """Of a job that `verify` made, on a window of several files."""
    results = [op for op in evidence.of("run") if op.outcome == "ok" and op.sent["job"].startswith("verify")]
    return max(results, key=lambda op: len(op.got["output"]["files"]))


def add_later(evidence: Evidence, op: Operation) -> Operation:
    later = replace(copy.deepcopy(op), began=op.ended + 1, ended=op.ended + 2)
    evidence.operations.append(later)
    return later


def acknowledged_ingest(evidence: Evidence) -> Operation:
    return next(op for op in evidence.offers[last_result(evidence).sent["window"]] if op.got.get("is_new"))


def answer_rightly_for(evidence: Evidence, op: Operation, files: list[str]) -> None:
    """The bytes and the counts fit the other files, so that only the set itself is wrong."""
    evidence.references.compute([question := (op.sent["sql"], tuple(sorted(files)))], evidence.contents)
    op.got["output"] |= {"files": sorted(files), "sha256": sha256(evidence.references.outputs[question])}
    op.got["job"]["input"]["readings"]["files"] = len(files)


@breaks(promises.same_bytes_as_reference)
def other_bytes(evidence: Evidence) -> None:
    op = last_result(evidence)
    op.got["output"]["sha256"] = op.got["job"]["output_sha256"] = sha256(b"wrong")


@breaks(promises.input_is_pinned)
def acknowledged_file_left_out(evidence: Evidence) -> None:
    op, left_out = last_result(evidence), content_of(acknowledged_ingest(evidence))
    answer_rightly_for(evidence, op, [name for name in op.got["output"]["files"] if name != left_out])


@breaks(promises.input_is_pinned)
def later_file_read(evidence: Evidence) -> None:
    op, name = last_result(evidence), content_of(acknowledged_ingest(evidence))
    for ingest in (ingest for ingest in evidence.of("ingest") if content_of(ingest) == name):
        ingest.began, ingest.ended = op.ended + 10, op.ended + 11


@breaks(promises.input_only_grows)
def file_vanishes(evidence: Evidence) -> None:
    later = add_later(evidence, last_result(evidence))
    later.sent["job"] += "-next"
    later.got["job"]["position"] += 1
    answer_rightly_for(evidence, later, later.got["output"]["files"][1:])


@breaks(promises.one_result_for_an_id)
def second_output(evidence: Evidence) -> None:
    later = add_later(evidence, last_result(evidence))
    answer_rightly_for(evidence, later, later.got["output"]["files"][1:])


@breaks(promises.one_result_for_an_id)
def second_commit(evidence: Evidence) -> None:
    add_later(evidence, last_result(evidence)).got["job"]["ended_unix_ms"] += 1


@breaks(promises.one_job_for_an_id)
def both_rivals_accepted(evidence: Evidence) -> None:
    add_later(evidence, last_result(evidence)).sent["sql"] += " LIMIT 1000000"


@breaks(promises.one_job_for_an_id)
def own_id_called_taken(evidence: Evidence) -> None:
    add_later(evidence, last_result(evidence)).got = {"outcome": "id_taken"}


@breaks(promises.no_stale_answers)
def committed_job_runs_again(evidence: Evidence) -> None:
    add_later(evidence, last_result(evidence)).got["job"]["state"] = "running"


@breaks(promises.no_stale_answers)
def job_forgotten(evidence: Evidence) -> None:
    add_later(evidence, last_result(evidence)).got = {"outcome": "not_found"}


@breaks(promises.no_stale_answers)
def window_shrinks(evidence: Evidence) -> None:
    later = add_later(evidence, last_result(evidence))
    later.kind, later.sent, later.got = "windows", {}, {"outcome": "ok", "files": {later.sent["window"]: 1}}


@breaks(promises.nothing_partial)
def file_left_by_a_failure(evidence: Evidence) -> None:
    last_result(evidence).got |= {"outcome": "unknown", "exit": 4}


@breaks(promises.nothing_partial)
def short_download_called_whole(evidence: Evidence) -> None:
    later = add_later(evidence, last_result(evidence))
    later.kind, later.sent["offset"] = "fetch", 0
    later.got = {"outcome": "ok", "piece": {"sha256": sha256(b"file"), "bytes": 4, "is_to_the_end": True}}


def last_search(evidence: Evidence) -> Operation:
    return [op for op in evidence.of("disks") if op.got.get("spans") and op.sent["job"].startswith("verify")][-1]


@breaks(promises.output_is_on_disks)
def listed_copy_missing(evidence: Evidence) -> None:
    spans = last_search(evidence).got["spans"]
    spans[min(spans)] = []


@breaks(promises.output_is_on_disks)
def too_few_copies(evidence: Evidence) -> None:
    op = last_search(evidence)
    op.sent["listed"] = op.sent["listed"][: evidence.s]


@breaks(promises.one_content_for_a_name)
def other_content_accepted(evidence: Evidence) -> None:
    later = add_later(evidence, acknowledged_ingest(evidence))
    later.sent["content"]["name"], later.got["is_new"] = "other", False


@breaks(promises.one_content_for_a_name)
def same_file_added_twice(evidence: Evidence) -> None:
    add_later(evidence, acknowledged_ingest(evidence))


def add_job_long_after_the_faults(evidence: Evidence) -> Operation:
    op = add_later(evidence, last_result(evidence))
    op.sent["job"], op.began, op.ended = "forged", op.began + 1000, op.ended + 1000
    return op


@breaks(promises.completes_within_s)
def job_fails_within_s(evidence: Evidence) -> None:
    op = add_job_long_after_the_faults(evidence)
    op.got["job"] |= {"state": "failed", "reason": "forged", "ended_unix_ms": op.ended * 1000}


@breaks(promises.completes_within_s)
def job_waits_within_s(evidence: Evidence) -> None:
    op = add_job_long_after_the_faults(evidence)
    op.got["job"] |= {"state": "running", "ended_unix_ms": None}
    add_later(evidence, op).began += promises.PATIENCE_S


@breaks(promises.completes_within_s)
def client_waits_on_after_its_outage(evidence: Evidence) -> None:
    op = add_job_long_after_the_faults(evidence)
    op.got, op.ended = {"outcome": "unknown", "exit": 4}, op.began + promises.PATIENCE_S + 2
    # From a machine without boxes, so that the outage adds no faults.
    op.machine, grid = "forged", evidence.of("grid")[0]
    evidence.operations.append(replace(grid, machine=op.machine, sent=grid.sent | {"own": []}))
    outage = {"action": "cut", "machines": [op.machine]}
    evidence.operations.append(Operation("outage", "outside", op.began, outage, op.began + 1, {}))


@breaks(promises.refusals_are_clean)
def command_hangs(evidence: Evidence) -> None:
    add_later(evidence, last_result(evidence)).got = {"outcome": "hung"}


@breaks(promises.everything_survives)
def acknowledged_file_lost(evidence: Evidence) -> None:
    lost = copy.deepcopy(acknowledged_ingest(evidence))
    lost.sent["name"] = lost.sent["content"]["name"] = "lost"
    evidence.operations.append(lost)


@breaks(promises.everything_survives)
def committed_job_lost(evidence: Evidence) -> None:
    step = evidence.of("verify")[-1]
    job = next(op.sent["job"] for op in evidence.operations if "job" in op.got and op.machine == step.machine)
    evidence.operations[:] = [op for op in evidence.operations if op.began < step.began or op.sent.get("job") != job]


def missed_forgeries(sound: Evidence, forgeries: Forgeries) -> list[str]:
    missed = []
    for forgery, promise in forgeries:
        draft = Evidence(copy.deepcopy(sound.operations), sound.references, sound.skew_s)
        forgery(draft)
        forged = Evidence(sorted(draft.operations, key=lambda op: op.began), sound.references, sound.skew_s)
        is_caught = bool(set(promise(forged)) - set(promise(sound)))
        print(f"{'caught' if is_caught else 'MISSED'} {forgery.__name__}, by {promise.__name__}")
        missed += [] if is_caught else [forgery.__name__]
    return missed
