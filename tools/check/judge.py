"""Checks the records of the recorders against each promise. It needs the program only for reference runs."""

import argparse
import tempfile
from collections import Counter
from pathlib import Path

from check.clients import history
from check.clients.evidence import Evidence, References
from check.clients.forgeries import FORGERIES, missed_forgeries
from check.clients.promises import PATIENCE_S, PROMISES, completes_within_s
from check.service import promises as service_promises
from check.service.forgeries import SERVICE_FORGERIES
from check.standing import promises as standing_promises
from check.standing.forgeries import STANDING_FORGERIES
from check.streams import promises as stream_promises

COMPLAINTS_SHOWN_MAX = 5


def describe_outage(evidence: Evidence, outage: history.Operation) -> str:
    leaders = [op.got["leader"] for op in evidence.of("status") if op.got.get("leader") and op.ended < outage.began]
    jobs = [op.got["job"] for op in evidence.operations if op.got.get("job", {}).get("state") == "committed"]
    commits = {job["job_id"] for job in jobs if outage.began < job["ended_unix_ms"] / 1000 < outage.ended}
    return (
        f"{' '.join([outage.sent['action'], *outage.sent['machines']])} for {outage.ended - outage.began:.0f} s"
        f"{', with the leader' if leaders and leaders[-1] in evidence.struck_by(outage) else ''}:"
        f" up to {evidence.faults_between(outage.began, outage.ended)} boxes faulty, {len(commits)} commits"
    )


def count_operations(evidence: Evidence) -> None:
    for kind in ("ingest", "spool", "submit", "run", "result", "look", "fetch", "cancel", "windows", "disks"):
        if outcomes := Counter(op.outcome for op in evidence.of(kind)):
            print(f"{kind:8}", ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common()))
    faults = Counter(op.sent["action"] for op in evidence.of("fault") for _ in op.sent["boxes"])
    print("faults  ", ", ".join(f"{count} {action}" for action, count in faults.items()) or "none recorded")
    for op in evidence.of("outage"):
        print("outage  ", describe_outage(evidence, op))
    events = {
        (op.sent["job"], event) for op in evidence.operations for event in op.got.get("job", {}).get("events", [])
    }
    print(
        "jobs with", ", ".join(f"{count} {kind}" for kind, count in Counter(kind for _, kind in events).most_common())
    )


def summarize(evidence: Evidence) -> str | None:
    """Says why, if the record is too thin to show anything."""
    commits = [views[0] for job in list(evidence.by_job) if (views := evidence.views(job, "committed"))]
    times = [view.got["job"]["ended_unix_ms"] / 1000 for view in commits]
    raced = [view for view in commits if any(op.outcome == "id_taken" for op in evidence.by_job[view.sent["job"]])]
    judged = sum(0 < evidence.faults_between(at - PATIENCE_S / 3, at) <= evidence.s for at in times)
    print(
        f"{len(commits)} jobs committed: {len(raced)} against a rival query,",
        f"{sum(evidence.faults_between(at, at) > 0 for at in times)} while boxes were known to be faulty,",
        f"{judged} well within s,",
        f"{sum(view.got['job']['attempt'] > 1 for view in commits)} on a later attempt\n",
    )
    if evidence.are_faults_recorded and not judged:
        return "no job ran with 1 to s faults"
    return None if raced else "no raced job committed"


# By a kind of operation that marks the record.
JUDGES = {
    "streams": (stream_promises.PROMISES, stream_promises.summarize, stream_promises.STREAM_FORGERIES),
    "standing": (standing_promises.PROMISES, standing_promises.summarize, STANDING_FORGERIES),
    "schedule": (service_promises.PROMISES, service_promises.summarize, SERVICE_FORGERIES),
    "grid": (PROMISES, summarize, FORGERIES),
}
NEED_FAULTS = (completes_within_s, service_promises.slots_are_kept, standing_promises.slots_are_kept)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("records", type=Path, nargs="+")
    parser.add_argument("--skew", type=float, default=0.25, help="the most seconds by which machines' clocks differ")
    parser.add_argument("--outages", type=Path, help="lines of FROM_UNIX_S UNTIL_UNIX_S KIND MACHINE...")
    parser.add_argument("--forge", action="store_true", help="also forge a sound record, and see each forgery caught")
    args = parser.parse_args()

    operations = history.read(args.records) + (history.read_outages(args.outages) if args.outages else [])
    with tempfile.TemporaryDirectory() as folder:
        evidence = Evidence(operations, References(args.program.resolve(), Path(folder)), args.skew)
        count_operations(evidence)
        promises, summary, forgeries = next(judges for mark, judges in JUDGES.items() if evidence.of(mark))
        if lack := summary(evidence):
            print(f"VOID   {lack}, so the record shows too little")
        is_sound = not lack
        for promise in promises:
            if promise in NEED_FAULTS and not evidence.are_faults_recorded:
                print(f"-      {promise.__name__} cannot be judged without a record of the faults")
                continue
            complaints = list(promise(evidence))
            print(f"BROKEN {promise.__name__}, {len(complaints)} times" if complaints else f"kept   {promise.__name__}")
            for complaint in complaints[:COMPLAINTS_SHOWN_MAX]:
                print(f"         {complaint.strip()}")
            is_sound &= not complaints
        if args.forge and is_sound:
            print()
            is_sound &= not missed_forgeries(evidence, forgeries)
    return 0 if is_sound else 1
