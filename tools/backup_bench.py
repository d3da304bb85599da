"""Measures an ingest, a backup and a restore on local clusters, and checks the restored answer.

Usage: backup_bench.py PATH_TO_XORCAST [--files N] [--rows N] [--survive segment] [OPTIONS OF `cluster up`]
"""

import argparse
import json
import random
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
parser.add_argument("program", type=Path)
parser.add_argument("--files", type=int, default=15, help="for each box")
parser.add_argument("--rows", type=int, default=20_000, help="in each file")
parser.add_argument("--survive", default="boxes")
ARGS, SHAPE = parser.parse_known_args()
FOLDER = tempfile.TemporaryDirectory()
ROOT = Path(FOLDER.name)
WINDOW = "2026-03-01T00:00Z"


def run(cluster: str, words: str) -> str:
    command = [ARGS.program.resolve(), *words.split(), "--cluster", cluster]
    return subprocess.check_output(command, cwd=ROOT, text=True).strip()


@contextmanager
def grid(cluster: str) -> Iterator[None]:
    try:
        run(cluster, " ".join(["cluster up", *SHAPE]))
        yield
    finally:
        run(cluster, "cluster down")


def totals(cluster: str) -> list[float]:
    segments = json.loads(run(cluster, "cluster traffic"))["segments"]
    airtimes = [it["by_class"] for it in segments]
    bulk = sum(sum(it.values()) - it["control"] for it in airtimes)
    stored = sum(it.stat().st_size for it in (ROOT / cluster).glob("**/packs/*"))
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return [time.monotonic(), usage.ru_utime + usage.ru_stime, bulk / 1e6, stored / 1e6]


@contextmanager
def measured(cluster: str, step: str) -> Iterator[None]:
    before = totals(cluster)
    yield
    seconds, cpu, air, stored = (b - a for a, b in zip(before, totals(cluster)))
    print(f"{step}: {seconds:.1f} s, {cpu:.1f} s of the client's CPU", end=", ")
    print(f"{air:.1f} MB on the air, {stored:.1f} MB more in packs", flush=True)


def feed(box: int) -> int:
    """Gives the sum of its readings."""
    draw, total, names = random.Random(box), 0, []
    for file in range(ARGS.files):
        values = [draw.getrandbits(30) for _ in range(ARGS.rows)]
        minute, first = (
            f"2026-03-01T00:{file % 15:02}",
            (box * ARGS.files + file) * ARGS.rows,
        )
        lines = (
            f"{(first + n) // 60},{minute}:{(first + n) % 60:02}Z,{it}\n"
            for n, it in enumerate(values)
        )
        names.append(f"{box}-{file}.csv")
        (ROOT / names[-1]).write_text("meter,ts,w\n" + "".join(lines))
        total += sum(values)
    run("old", f"ingest --node n{box:03} --table r --window {WINDOW} {' '.join(names)}")
    for name in names:
        (ROOT / name).unlink()
    return total


def main() -> None:
    columns = "meter BIGINT, ts TIMESTAMP, w BIGINT"
    (ROOT / "r.sql").write_text(
        f"CREATE TABLE r ({columns}) WITH (survive = '{ARGS.survive}')"
    )
    (ROOT / "sum.sql").write_text("SELECT sum(w) AS w FROM r")
    with grid("old"):
        run("old", "table create --schema r.sql")
        boxes = len(json.loads((ROOT / "old/cluster.json").read_text())["nodes"])
        with measured("old", "ingest"), ThreadPoolExecutor(8) as pool:
            total = sum(pool.map(feed, range(boxes)))
        for step in ["backup", "second backup"]:
            with measured("old", step):
                print(run("old", "backup --to copy --with-input --plain"))
    with grid("new"):
        with measured("new", "restore"):
            print(run("new", "restore --from copy"))
        run("new", "confirm --all")
        run("new", f"submit --job-id j --new-id --sql sum.sql --window {WINDOW} --output j.csv")
    assert (ROOT / "j.csv").read_text() == f"w\n{total}\n", "the answer is wrong"


if __name__ == "__main__":
    main()
