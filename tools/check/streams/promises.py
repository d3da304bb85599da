"""What a record of senders must show, and the forgeries that each check must catch."""

from collections.abc import Callable, Iterator

from check.clients.evidence import Evidence
from check.clients.forgeries import Forgeries, breaks
from check.clients.history import Operation

WINDOW_S = 10
METERS = 500
"""Each has a row in every second, and in each of a load's two files."""
STREAMS = ("by_grid", "by_box", "by_broker")
"""Each is a table with one source, and a schedule that counts its rows by the second."""
HISTORY = "history"
STREAM_FORGERIES: Forgeries = []


def succeeded(evidence: Evidence, kind: str) -> list[Operation]:
    return [op for op in evidence.of(kind) if op.outcome == "ok"]


def finals(evidence: Evidence) -> list[Operation]:
    return [op for op in succeeded(evidence, "read") if op.got["is_final"]]


def may_have_lost_rows(operations: list[Operation]) -> set[str]:
    """The tables that were written with ack=box through a box that was wiped later."""
    wipes = [op for op in operations if op.kind == "fault" and op.sent["action"] == "wipe"]
    writes = (op for op in operations if op.kind == "write" and op.sent["table"] != "by_grid")
    return {
        op.sent["table"] for op in writes for it in wipes if op.sent["box"] in it.sent["boxes"] and op.began < it.ended
    }


def finals_have_every_row(evidence: Evidence) -> Iterator[str]:
    """Senders keep their rows in order, so all are within the lateness."""
    for op in finals(evidence):
        if op.got["counts"] != [METERS] * WINDOW_S:
            yield f"{op} is final with {op.got['counts']}"


def no_row_counts_twice(evidence: Evidence) -> Iterator[str]:
    for op in succeeded(evidence, "read"):
        if max(op.got["counts"]) > METERS:
            yield f"{op} has {op.got['counts']}"


def every_window_ends_final(evidence: Evidence) -> Iterator[str]:
    span, done = evidence.of("streams")[0].sent, {(op.sent["table"], op.sent["window"]) for op in finals(evidence)}
    for table in sorted(set(STREAMS) - may_have_lost_rows(evidence.operations)):
        for window in range(span["first"], span["end"], WINDOW_S):
            if (table, window) not in done:
                yield f"{table} has no final result for {window}"


def loads_count_whole_and_once(evidence: Evidence) -> Iterator[str]:
    for op in succeeded(evidence, "count"):
        done = {it.sent["name"] for it in succeeded(evidence, "load") if evidence.precedes(it, op)}
        for name in done | op.got["counts"].keys():
            if op.got["counts"].get(name) != 2 * METERS:
                yield f"{op} has {op.got['counts'].get(name, 0)} rows of {name}"


PROMISES: list[Callable[[Evidence], Iterator[str]]] = [
    finals_have_every_row,
    no_row_counts_twice,
    every_window_ends_final,
    loads_count_whole_and_once,
]


def summarize(evidence: Evidence) -> str | None:
    """Says why, if the record is too thin to show anything."""
    for kind in ("write", "load", "read", "count", "interrupt"):
        print(f"{kind:9} {len(succeeded(evidence, kind))} of {len(evidence.of(kind))} succeeded")
    print(
        f"{len(finals(evidence))} reads were final. Wiped under them: {may_have_lost_rows(evidence.operations) or '-'}\n"
    )
    if len(succeeded(evidence, "write")) == len(evidence.of("write")):
        return "no write failed"
    return None if succeeded(evidence, "load") and finals(evidence) else "no load counted, or no result was final"


@breaks(finals_have_every_row, STREAM_FORGERIES)
def row_lost(evidence: Evidence) -> None:
    finals(evidence)[0].got["counts"][-1] -= 1


@breaks(no_row_counts_twice, STREAM_FORGERIES)
def row_doubled(evidence: Evidence) -> None:
    finals(evidence)[0].got["counts"][0] += 1


@breaks(every_window_ends_final, STREAM_FORGERIES)
def windows_stay_provisional(evidence: Evidence) -> None:
    for op in finals(evidence):
        op.got["is_final"] = False


@breaks(loads_count_whole_and_once, STREAM_FORGERIES)
def load_lost(evidence: Evidence) -> None:
    del succeeded(evidence, "count")[-1].got["counts"][succeeded(evidence, "load")[0].sent["name"]]
