"""Forgeries of a record of the service. See clients/forgeries.py."""

from dataclasses import replace

from check.clients.evidence import Evidence
from check.clients.forgeries import Forgeries, breaks
from check.common.product import Json
from check.service import promises

SERVICE_FORGERIES: Forgeries = []


def jobs_in(evidence: Evidence) -> list[Json]:
    return [op.got["job"] for op in evidence.operations if "job" in op.got]


def add_unread_file(evidence: Evidence) -> str:
    """Returns its box."""
    op = evidence.of("spool")[len(evidence.of("spool")) // 2]
    box: str = op.sent["box"]
    piece = op.sent["pieces"][0] | {"name": f"{box}-unread"}
    evidence.operations.append(replace(op, sent={"box": box, "name": "unread.csv", "pieces": [piece]}))
    return box


@breaks(promises.whatever_is_missing_is_named, SERVICE_FORGERIES)
def provisional_called_final(evidence: Evidence) -> None:
    for job in jobs_in(evidence):
        job |= {"provisional": False, "missing_boxes": []}


@breaks(promises.whatever_is_missing_is_named, SERVICE_FORGERIES)
def loss_unnoticed(evidence: Evidence) -> None:
    add_unread_file(evidence)


@breaks(promises.whatever_is_missing_is_named, SERVICE_FORGERIES)
def declaration_hides_a_file_that_was_not_lost(evidence: Evidence) -> None:
    declared = {"box": add_unread_file(evidence)}
    evidence.operations.append(replace(evidence.of("schedule")[0], kind="declare", sent=declared))


@breaks(promises.no_result_is_empty, SERVICE_FORGERIES)
def result_from_no_rows(evidence: Evidence) -> None:
    job = next(job for job, _ in promises.results(evidence) if job["schedule"])
    for op in evidence.outputs(job["job_id"]):
        op.got["output"]["files"] = []


@breaks(promises.provisional_only_on_request, SERVICE_FORGERIES)
def provisional_given_unasked(evidence: Evidence) -> None:
    for op in evidence.of("result"):
        op.sent["takes_provisional"] = False


@breaks(promises.every_window_ends_final, SERVICE_FORGERIES)
def window_stays_provisional(evidence: Evidence) -> None:
    evidence.of("result")[-1].got["job"]["provisional"] = True


@breaks(promises.every_window_ends_final, SERVICE_FORGERIES)
def spooled_file_dropped(evidence: Evidence) -> None:
    for op in evidence.outputs(evidence.of("result")[-1].sent["job"]):
        op.got["output"]["files"].pop()


@breaks(promises.doubts_end_with_the_loss, SERVICE_FORGERIES)
def sound_spool_doubted(evidence: Evidence) -> None:
    opening, box = evidence.of("schedule")[0], evidence.of("spool")[0].sent["box"]
    evidence.operations[:] = [op for op in evidence.operations if op.kind != "lose"]
    evidence.operations.append(replace(opening, kind="lose", sent={"box": box}))
    evidence.operations.append(replace(opening, kind="accept", sent={"box": box, "start": 2 * opening.sent["end"]}))


@breaks(promises.slots_are_kept, SERVICE_FORGERIES)
def results_late(evidence: Evidence) -> None:
    for job in (job for job in jobs_in(evidence) if job["ended_unix_ms"]):
        job["ended_unix_ms"] += promises.WINDOW_S * 1000


@breaks(promises.analysts_get_results, SERVICE_FORGERIES)
def suspended_for_ever(evidence: Evidence) -> None:
    job = next(op.sent["job"] for op in evidence.of("submit") if evidence.outputs(op.sent["job"]))
    evidence.operations[:] = [op for op in evidence.operations if op not in evidence.outputs(job)]
