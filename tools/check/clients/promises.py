"""One function for each promise. It yields a complaint for each way in which the record breaks it."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

from check.clients.evidence import Evidence, content_of, place_of
from check.clients.history import Operation
from check.common.product import Json, sha256

# Within s faults a job takes a second or two. This allows for a queue of them on a busy machine.
PATIENCE_S = 15


def same_bytes_as_reference(evidence: Evidence) -> Iterator[str]:
    for op in (op for op in evidence.operations if "output" in op.got):
        if not (question := evidence.question(op)):
            yield f"the output is of no known job and files: {op}"
        elif op.got["output"]["sha256"] != sha256(evidence.references.outputs[question]):
            yield f"the output differs from the reference run on its {len(question[1])} files: {op}"
        elif op.got.get("job", {}).get("output_sha256") not in (None, op.got["output"]["sha256"]):
            yield f"the report's digest is not the file's: {op}"


def input_is_pinned(evidence: Evidence) -> Iterator[str]:
    """A job reads all files acknowledged before its first submission, and only files offered by its acceptance."""
    for job in list(evidence.by_job):
        views = evidence.views(job)
        if len({str(view.got["job"]["input"]) for view in views}) > 1:
            yield f"the input of {job} changed"
        if not views or not (outputs := evidence.outputs(job)):
            continue
        accepted, files = views[0].got["job"], set(outputs[0].got["output"]["files"])
        window = accepted["windows"][0]
        makers = [op for op in evidence.submissions(job) if (op.sent["sql"], op.sent["window"]) == identity(views[0])]
        if not makers:
            yield f"nobody submitted {job} as it ran"
            continue
        if missing := set.intersection(*(evidence.acknowledged(window, op) for op in makers)) - files:
            yield f"{job} lacks files that were acknowledged before it: {sorted(missing)}"
        if strays := files - {content_of(op) for op in evidence.offered(window, views[0])}:
            yield f"{job} read files that were refused, offered later or of another window: {sorted(strays)}"
        if accepted["input"]["readings"]["files"] != len(files):
            yield f"{job} pinned {accepted['input']} but read {len(files)} files"


def input_only_grows(evidence: Evidence) -> Iterator[str]:
    """Even a file whose ingest got no answer stays, once a job has read it."""
    by_window = defaultdict(list)
    for job in list(evidence.by_job):
        if (views := evidence.views(job)) and (outputs := evidence.outputs(job)):
            accepted = views[0].got["job"]
            by_window[accepted["windows"][0]].append((accepted["position"], job, outputs[0].got["output"]["files"]))
    for jobs in by_window.values():
        for (_, earlier, files), (_, later, later_files) in pairwise(sorted(jobs)):
            if lost := set(files) - set(later_files):
                yield f"{later} lacks files that {earlier} read: {sorted(lost)}"


def identity(view: Operation) -> tuple[str, str]:
    return view.got["job"]["sql"], view.got["job"]["windows"][0]


def one_result_for_an_id(evidence: Evidence) -> Iterator[str]:
    for job in list(evidence.by_job):
        commits = [view.got["job"] for view in evidence.views(job, "committed")]
        if len({(commit["ended_unix_ms"], commit["attempt"], commit["output_bytes"]) for commit in commits}) > 1:
            yield f"{job} committed more than once"
        if len({op.got["output"]["sha256"] for op in evidence.outputs(job)}) > 1:
            yield f"{job} has several outputs"


def one_job_for_an_id(evidence: Evidence) -> Iterator[str]:
    """Of racing submissions one query wins. Exactly the others are told that the ID is taken."""
    for job, operations in list(evidence.by_job.items()):
        winners = {identity(view) for view in evidence.views(job)}
        if len(winners) > 1:
            yield f"{job} stands for several queries"
        for op in (op for op in operations if op.kind in ("submit", "run")):
            asked = op.sent["sql"], op.sent["window"]
            rivals = [it for it in evidence.submissions(job) if (it.sent["sql"], it.sent["window"]) != asked]
            if op.outcome == "ok" and winners != {asked}:
                yield f"a rival query was accepted: {op}"
            if op.outcome == "id_taken" and (asked in winners or all(evidence.precedes(op, it) for it in rivals)):
                yield f"the ID was not taken by another query: {op}"
            if op.outcome == "not_now" and evidence.acknowledged(op.sent["window"], op):
                yield f"a window with files was refused: {op}"


def no_stale_answers(evidence: Evidence) -> Iterator[str]:
    """What one client has been told, through any box, no later client is told the contrary of."""
    for job, operations in list(evidence.by_job.items()):
        known, committed = evidence.views(job)[:1], evidence.views(job, "committed")[:1]
        for op in operations:
            if known and op.outcome == "not_found" and evidence.precedes(known[0], op):
                yield f"a job was forgotten: {op}"
            is_open = op.outcome == "not_now" or op.got.get("job", {}).get("state", "committed") != "committed"
            if committed and is_open and evidence.precedes(committed[0], op):
                yield f"a commit was forgotten: {op}"
    for op in (op for op in evidence.of("windows") if op.outcome == "ok"):
        for window in evidence.offers.keys() | op.got["files"].keys():
            least, most = len(evidence.acknowledged(window, op)), len(set(map(place_of, evidence.offered(window, op))))
            if not least <= (count := op.got["files"].get(window, 0)) <= most:
                yield f"{window} should have {least} to {most} files, not {count}: {op}"


def nothing_partial(evidence: Evidence) -> Iterator[str]:
    for op in evidence.of("run"):
        if op.got and ("output" in op.got) != (op.outcome == "ok"):
            yield f"the exit code and the output file disagree: {op}"
    for op in (op for op in evidence.of("fetch") if "piece" in op.got):
        if (outputs := evidence.outputs(op.sent["job"])) and (question := evidence.question(outputs[0])):
            piece, rest = op.got["piece"], evidence.references.outputs[question][op.sent["offset"] :]
            if piece["sha256"] != sha256(rest if piece["is_to_the_end"] else rest[: piece["bytes"]]):
                yield f"a download is not a piece of the output: {op}"
    for job in list(evidence.by_job):
        ends = {(view.got["job"]["attempt"], view.got["job"]["state"]) for view in evidence.views(job)}
        ended = [attempt for attempt, state in ends if state != "running"]
        if len(ended) != len(set(ended)):
            yield f"an attempt at {job} ended in two ways: {sorted(ends)}"


def output_is_on_disks(evidence: Evidence) -> Iterator[str]:
    """A listed box counts without proof only if it was wiped, or if its own machine never searched for that output."""
    needed = min(max(2, evidence.s + 1), len(evidence.segments))
    wipes = [op for op in evidence.of("fault") if op.sent["action"] == "wipe"]

    def found_by(op: Operation) -> Json:
        first = evidence.by_job[op.sent["job"]][0]
        wiped = {box for it in wipes if it.began < op.ended and first.began < it.ended for box in it.sent["boxes"]}
        return {box: spans for box, spans in op.got["spans"].items() if box not in wiped}

    for op in (op for op in evidence.of("disks") if op.outcome == "ok"):
        spans = found_by(op)
        for other in evidence.by_job[op.sent["job"]]:
            if other.kind == "disks" and other.got and other.machine != op.machine and other.sent == op.sent:
                spans = found_by(other) | spans
        if empty := [box for box, held in spans.items() if not held]:
            yield f"{empty} are listed but have none of the output: {op}"
        edges = {0, *(end for held in spans.values() for _, end in held)} - {op.sent["bytes"]}
        for byte in sorted(edges):
            copies = [
                box for box in op.sent["listed"] if any(a <= byte < b for a, b in spans.get(box, [(0, byte + 1)]))
            ]
            if len(copies) < needed:
                yield f"byte {byte} is on {len(copies)} disks, not {needed}: {op}"


def one_content_for_a_name(evidence: Evidence) -> Iterator[str]:
    by_place, read = defaultdict(list), set()
    for op in evidence.operations:
        if op.kind == "ingest":
            by_place[place_of(op)].append(op)
        read.update(op.got.get("output", {}).get("files", []))
    for place, offers in by_place.items():
        acknowledged = [op for op in offers if op.outcome == "ok"]
        winners = {content_of(op) for op in offers if op.outcome == "ok" or content_of(op) in read}
        if len(winners) > 1:
            yield f"{place} has several contents: {sorted(winners)}"
        if sum(op.got.get("is_new", False) for op in acknowledged) > 1:
            yield f"{place} was new twice"
        for op in (op for op in offers if op.outcome == "invalid"):
            if content_of(op) in winners or all(content_of(it) == content_of(op) for it in offers):
                yield f"a good file was refused: {op}"


def completes_within_s(evidence: Evidence) -> Iterator[str]:
    for job in list(evidence.by_job):
        views = evidence.views(job)
        for attempt in {view.got["job"]["attempt"] for view in views}:
            ours = [view for view in views if view.got["job"]["attempt"] == attempt]
            for view in ours:
                state, ended_s = view.got["job"]["state"], (view.got["job"]["ended_unix_ms"] or 0) / 1000
                if state == "failed" and evidence.faults_between(ended_s - PATIENCE_S / 3, ended_s) <= evidence.s:
                    yield f"{job} failed with at most s faults: {view.got['job']['reason']}"
                    break
                since = (view.began if state == "running" else ended_s) - PATIENCE_S
                if ours[0].ended < since and evidence.faults_between(since, since + PATIENCE_S) <= evidence.s:
                    yield f"{job} ran for over {PATIENCE_S} s with at most s faults: {view}"
                    break
    for op in (op for op in evidence.of("run") if op.got):
        is_within_s = evidence.faults_between(op.began - PATIENCE_S / 3, op.ended) <= evidence.s
        if op.outcome == "unknown" and is_within_s and evidence.seconds_unstruck(op) > PATIENCE_S:
            yield f"a client was left without a result, with at most s faults: {op}"


def refusals_are_clean(evidence: Evidence) -> Iterator[str]:
    """No command hangs, no good request is called bad, and every failure has a reason."""
    for op in evidence.operations:
        if op.outcome == "hung" or op.got.get("exit", 0) not in (0, 3, 4, 5):
            yield f"a command hung or crashed: {op}"
        elif op.outcome in ("invalid", "unauthorized", "forbidden") and op.kind != "ingest":
            yield f"a good request was refused: {op}"
        elif op.got.get("job", {}).get("state") == "failed" and not op.got["job"]["reason"]:
            yield f"a job failed without a reason: {op}"


def everything_survives(evidence: Evidence) -> Iterator[str]:
    """After the faults, each machine's `verify` reads every file and runs every job that it had been told of."""
    for machine in sorted(evidence.boxes_on):
        ours = [op for op in evidence.operations if op.machine == machine]
        if not (steps := [op for op in ours if op.kind == "verify"]):
            yield f"{machine} has not run `record verify`"
            continue
        earlier = [op for op in ours if evidence.precedes(op, steps[-1])]
        reads = [op for op in ours if op.began > steps[-1].began and "output" in op.got]
        fresh = [op for op in reads if evidence.by_job[op.sent["job"]][0].began > steps[-1].began]
        files = {content_of(op) for op in earlier if op.kind == "ingest" and op.outcome == "ok"}
        if lost := files - {name for op in fresh for name in op.got["output"]["files"]}:
            yield f"{machine} could not read {len(lost)} acknowledged files again, such as {min(lost)}"
        if lost := {op.sent["job"] for op in earlier if "job" in op.got} - {op.sent["job"] for op in reads}:
            yield f"{machine} could not get the results of {sorted(lost)}"


PROMISES: list[Callable[[Evidence], Iterator[str]]] = [
    same_bytes_as_reference,
    input_is_pinned,
    input_only_grows,
    one_result_for_an_id,
    one_job_for_an_id,
    no_stale_answers,
    nothing_partial,
    output_is_on_disks,
    one_content_for_a_name,
    completes_within_s,
    refusals_are_clean,
    everything_survives,
]
