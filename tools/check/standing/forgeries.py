"""Forgeries of a record of standing jobs. See clients/forgeries.py."""

from check.clients.evidence import Evidence
from check.clients.forgeries import Forgeries, add_later, breaks
from check.common.product import Json, sha256
from check.common.readings import TABLE
from check.service.forgeries import jobs_in
from check.standing import promises

STANDING_FORGERIES: Forgeries = []


def pinned(evidence: Evidence, table: str) -> list[Json]:
    """The tables of each scheduled job that read this one."""
    inputs = [op for op in evidence.of("input") if "@" in op.sent["job"] and op.outcome == "ok"]
    return [op.got["tables"] for op in inputs if table in op.got["tables"]]


@breaks(promises.same_bytes_as_duckdb, STANDING_FORGERIES)
def other_bytes(evidence: Evidence) -> None:
    for op in evidence.outputs(evidence.of("input")[-1].sent["job"]):
        op.got["output"]["sha256"] = sha256(b"wrong")


@breaks(promises.files_count_whole_and_once, STANDING_FORGERIES)
def file_twice(evidence: Evidence) -> None:
    files = pinned(evidence, TABLE)[-1][TABLE]
    files.append(files[0])


@breaks(promises.final_means_vouched_for, STANDING_FORGERIES)
@breaks(promises.acknowledged_is_read, STANDING_FORGERIES)
@breaks(promises.every_window_ends_whole, STANDING_FORGERIES)
def file_left_out(evidence: Evidence) -> None:
    for tables in pinned(evidence, TABLE):
        tables[TABLE].pop(0)


@breaks(promises.window_keeps_its_lookup, STANDING_FORGERIES)
def todays_lookup(evidence: Evidence) -> None:
    for number, tables in enumerate(pinned(evidence, "meters")):
        tables["meters"] = [[f"meters-{number}", 1]]


@breaks(promises.roll_ups_are_honest, STANDING_FORGERIES)
def result_left_out(evidence: Evidence) -> None:
    for tables in pinned(evidence, promises.RESULTS):
        tables[promises.RESULTS].pop()


@breaks(promises.outdated_is_provisional, STANDING_FORGERIES)
def current_result_doubted(evidence: Evidence) -> None:
    for job in (job for job in jobs_in(evidence) if job["schedule"] == "roll_up"):
        job |= {"schedule": None, "provisional": True}


@breaks(promises.outdated_is_provisional, STANDING_FORGERIES)
def outdated_result_trusted(evidence: Evidence) -> None:
    file_left_out(evidence)
    for job in (job for job in jobs_in(evidence) if job["schedule"] == "roll_up"):
        job |= {"schedule": None, "provisional": False}


@breaks(promises.newest_never_goes_back, STANDING_FORGERIES)
def old_result_served(evidence: Evidence) -> None:
    first = next(op for op in evidence.of("result") if op.sent["takes_provisional"] and "job" in op.got)
    again = add_later(evidence, first)
    again.began = again.ended = evidence.of("settled")[0].began


@breaks(promises.slots_are_kept, STANDING_FORGERIES)
def results_late(evidence: Evidence) -> None:
    for job in (job for job in jobs_in(evidence) if job["ended_unix_ms"]):
        job["ended_unix_ms"] += promises.SLOT_S * 1000
