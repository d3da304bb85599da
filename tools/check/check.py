#!/usr/bin/env python3
"""Checks the records of record.py against each promise. It needs the program only for reference runs."""

import argparse
import sys
import tempfile
from collections import Counter
from pathlib import Path

import history
from doctor import missed_forgeries
from evidence import Evidence, References
from promises import PROMISES, completes_within_s

COMPLAINTS_SHOWN_MAX = 5


def summarize(evidence: Evidence) -> bool:
    """False if the record is too thin to show anything."""
    for kind in ("ingest", "submit", "run", "look", "fetch", "cancel", "windows", "disks"):
        outcomes = Counter(op.outcome for op in evidence.of(kind))
        print(f"{kind:8}", ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common()))
    faults = Counter(op.sent["action"] for op in evidence.of("fault") for _ in op.sent["boxes"])
    print("faults  ", ", ".join(f"{count} {action}" for action, count in faults.items()) or "none recorded")
    commits = [views[0] for job in list(evidence.by_job) if (views := evidence.views(job, "committed"))]
    times = [view.got["job"]["ended_unix_ms"] / 1000 for view in commits]
    raced = [view for view in commits if any(op.outcome == "id_taken" for op in evidence.by_job[view.sent["job"]])]
    print(
        f"{len(commits)} jobs committed: {len(raced)} against a rival query,",
        f"{sum(evidence.faults_between(at, at) > 0 for at in times)} while boxes were known to be faulty,",
        f"{sum(view.got['job']['attempt'] > 1 for view in commits)} on a later attempt\n",
    )
    return bool(raced)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("records", type=Path, nargs="+")
    parser.add_argument("--skew", type=float, default=0.25, help="the most seconds by which machines' clocks differ")
    parser.add_argument("--doctor", action="store_true", help="also forge the record, and see each forgery caught")
    args = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        evidence = Evidence(history.read(args.records), References(args.program.resolve(), Path(folder)), args.skew)
        is_sound = summarize(evidence)
        if not is_sound:
            print("VOID   no raced job committed, so the record shows too little")
        for promise in PROMISES:
            if promise is completes_within_s and not evidence.are_faults_recorded:
                print(f"-      {promise.__name__} cannot be judged without a record of the faults")
                continue
            complaints = list(promise(evidence))
            print(f"BROKEN {promise.__name__}, {len(complaints)} times" if complaints else f"kept   {promise.__name__}")
            for complaint in complaints[:COMPLAINTS_SHOWN_MAX]:
                print(f"         {complaint.strip()}")
            is_sound &= not complaints
        if args.doctor:
            print()
            is_sound &= not missed_forgeries(evidence)
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
