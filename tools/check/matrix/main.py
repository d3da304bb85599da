"""Strikes real processes on 2 x 25 boxes with s = 12, and compares every result with the reference run."""

import argparse
import json
import random
import re
import shutil
import signal
import tempfile
from collections import Counter
from itertools import product
from pathlib import Path

from check.common.isolation import isolate
from check.common.product import Json, Violation
from check.common.readings import (
    LOAD_SQL,
    MINUTES_SQL,
    SORT_ALL_SQL,
    SORT_SQL,
    TOP_SQL,
    TWO_STAGE_SQL,
)
from check.matrix.enemy import CHOICES, KINDS, MOMENTS, attack
from check.matrix.scenarios import SCENARIOS
from check.matrix.trial import Trial, Workload

TRIES_TO_HIT_MAX = 4
# How far into the shuffle a strike may fall. It shrinks after each miss.
SHUFFLE_DELAY_S_MAX = 0.3
# Each query, and the stage of it that the enemy strikes.
QUERIES = {
    "load": (LOAD_SQL, 1),
    "two-stage": (TWO_STAGE_SQL, 2),
    "sort": (SORT_SQL, 2),
    "sort-all": (SORT_ALL_SQL, 2),
    "minutes": (MINUTES_SQL, 1),
    "top": (TOP_SQL, 1),
}
TESTS = [*map("/".join, product(CHOICES, KINDS, MOMENTS)), *SCENARIOS]


def run_test(name: str, workload: Workload, args: argparse.Namespace, attempt: int) -> Json:
    folder = Path(tempfile.mkdtemp(prefix=f"{name.replace('/', '-')}-", dir=args.work)).resolve()
    isolate()
    # These tests find the holders by reading packs.
    copies = ["--flash-copies", "all"] if name.startswith("holder") else []
    trial = Trial(workload, folder, args.grid.split() + copies, random.Random(f"{args.seed} {name} {attempt}"))
    try:
        if name in SCENARIOS:
            details = SCENARIOS[name](trial)
        else:
            choice, kind, moment = name.split("/")
            details = attack(trial, choice, kind, moment, QUERIES[args.query][1], SHUFFLE_DELAY_S_MAX / 5**attempt)
        result = {"test": name, "passed": True} | details
    except Violation as violation:
        result = {"test": name, "passed": False, "violation": str(violation), "kept": str(folder)}
    finally:
        trial.start("cluster", "down").wait()
    shutil.rmtree(folder if result["passed"] else folder / "data", ignore_errors=True)
    return result | ({"ingests_repeated": trial.ingests_repeated} if trial.ingests_repeated else {})


def is_on_target(result: Json) -> bool:
    """A strike just after the leader proposed the commit is also one during the commit."""
    aim = result["test"].rpartition("/")[2]
    return result["test"] in SCENARIOS or (result["hit"], aim) in ((aim, aim), ("proposed", "commit"))


def run(args: argparse.Namespace) -> list[Json]:
    shard, shards = map(int, args.shard.split("/"))
    args.work.mkdir(parents=True, exist_ok=True)
    results = []
    with tempfile.TemporaryDirectory(dir=args.work) as folder:
        workload = Workload.make(args.program.resolve(), Path(folder).resolve(), args.rows, QUERIES[args.query][0])
        for name in [name for name in TESTS if re.search(args.only, name)][shard - 1 :: shards]:
            # Only a pass that missed its moment is repeated. Every try is in the results.
            for attempt in range(TRIES_TO_HIT_MAX):
                results.append(result := run_test(name, workload, args, attempt))
                print(json.dumps(result), flush=True)
                if not result["passed"] or is_on_target(result):
                    break
    return results


def print_table(results: list[Json]) -> None:
    def cell(name: str) -> str:
        tries = [result for result in results if result["test"] == name]
        if not all(result["passed"] for result in tries):
            return "FAILED"
        seconds = [result["seconds"] for result in tries if is_on_target(result)]
        return f"{max(seconds):.1f}" if seconds else "missed" if tries else ""

    print("Worst seconds from the strike to the right bytes:\n")
    print(f"| Choice | Kind | {' | '.join(MOMENTS)} |\n{'|---' * (2 + len(MOMENTS))}|")
    for choice, kind in product(CHOICES, KINDS):
        print(f"| {choice} | {kind} | {' | '.join(cell(f'{choice}/{kind}/{moment}') for moment in MOMENTS)} |")
    print()
    for result in results:
        if not result["passed"] or result["test"] in SCENARIOS:
            details = ", ".join(f"{key}: {value}" for key, value in result.items() if key not in ("test", "passed"))
            print(f"{'ok' if result['passed'] else 'FAILED':6} {result['test']}: {details}")
    counts = Counter(result["passed"] for result in results)
    print(f"\n{counts[True]} runs passed, and {counts[False]} failed")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    runner = commands.add_parser("run", help="run tests, and print a line of JSON for each")
    runner.add_argument("program", type=Path)
    runner.add_argument("--work", type=Path, default=Path(tempfile.gettempdir()), help="failed tests' logs stay here")
    runner.add_argument("--shard", default="1/1", metavar="I/N", help="run every Nth test, from the Ith")
    runner.add_argument("--only", default="", metavar="REGEX", help="such as ^voters/ or /wipe/commit")
    runner.add_argument("--query", choices=QUERIES, default="load")
    runner.add_argument("--rows", type=float, default=1e6)
    runner.add_argument("--seed", type=int, default=1, help="decides the victims")
    runner.add_argument(
        "--grid",
        default="--mbps=30 --design=resolvable",
        help="for `cluster up`. The default stretches the shuffle, and has so few batches that little input is XORed",
    )
    commands.add_parser("table", help="sum up results").add_argument("results", type=Path, nargs="+")
    args = parser.parse_args()
    if args.command == "run":
        # So that the cluster of the current test is stopped too.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        results = run(args)
    else:
        results = [json.loads(line) for path in args.results for line in path.read_text().splitlines()]
        print_table(results)
    return 0 if results and all(result["passed"] for result in results) else 1
