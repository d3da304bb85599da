#!/usr/bin/env python3
"""Runs examples/collector.py on a made-up clock, with windows of 10 s and a file a second."""

import runpy
import tempfile
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

FROZEN = b"1970-01-01T00:00:01Z,M1,%d\n"
HEADER = b"ts,m,v\n"

example = runpy.run_path(str(Path(__file__).parents[2] / "examples/collector.py"))
example["Outbox"].send_file.__globals__.update(
    FURTHER_RECEIPT_LINES_MAX=20, sync=lambda _: None
)


def check_stopped_clock(restart_s: int | None) -> None:
    meters = example["Meters"](silence_s=2)
    with tempfile.TemporaryDirectory() as folder:
        spool = Path(folder, "spool")
        for second in range(60):
            if second in (0, restart_s):
                outbox = example["Outbox"](Path(folder, "outbox"), spool)
                collector = example["Collector"](outbox, HEADER, 10, 1, meters, second)
            collector.add(FROZEN % second + b"\n")
            collector.wake(second + 1)
        receipts = [path.read_text().splitlines() for path in spool.glob("*.receipt")]
        assert len(receipts) == (5 if restart_s else 6), receipts
        assert max(map(len, receipts)) == 20, receipts
        named = {line.split()[-1] for lines in receipts for line in lines}
        unnamed = {path.name for path in spool.glob("*.zst")} - named
        assert not unnamed, unnamed


def readings(seconds: Iterable[int], lag_s: int = 0) -> dict[int, bytes]:
    """By the second in which each arrives."""
    return {
        it
        + lag_s: f"{datetime.fromtimestamp(it, UTC).isoformat()},M{lag_s},1\n".encode()
        for it in seconds
    }


def first_receipts(
    lines: dict[int, bytes], **meters: int
) -> dict[int, tuple[int, int]]:
    """For each window, the second of its first receipt, and how many files that names."""
    found: dict[int, tuple[int, int]] = {}
    with tempfile.TemporaryDirectory() as folder:
        outbox = example["Outbox"](Path(folder, "outbox"), Path(folder, "spool"))
        collector = example["Collector"](
            outbox, HEADER, 10, 1, example["Meters"](**meters), 0
        )
        for second in range(60):
            collector.wake(second)
            collector.add(lines.get(second, b""))
            collector.wake(second + 0.5)
            for path in outbox.spool.glob("*.receipt"):
                window = int(datetime.fromisoformat(path.stem).timestamp())
                found.setdefault(window, (second, path.read_text().count(".zst")))
    return found


def check_silence() -> None:
    # It begins too shortly before a close to be known there.
    found = first_receipts(readings([*range(18), *range(34, 60)]), silence_s=5)
    assert found == {0: (10, 10), 40: (50, 10)}, found
    found = first_receipts(readings([*range(18), 21]), silence_s=5)
    assert found == {0: (10, 10), 10: (21, 8)}, found
    found = first_receipts(dict.fromkeys(range(20), b"\n"), silence_s=2)
    assert found == {0: (10, 0), 10: (20, 0)}, found


def check_interval_ends() -> None:
    # Two meters, and the readings for the window of 20 s are lost.
    ends = [10, 20, 40, 50]
    lines = readings(ends) | readings(ends, lag_s=2)
    found = first_receipts(lines, silence_s=15, lateness_s=3, interval_end_s=10)
    # A receipt also names the files that came in its window with rows of the one before.
    assert found == {0: (13, 2), 10: (23, 4)}, found


def check_backlog() -> None:
    # The broker is down from 12 s to 27 s, and then gives two readings a second.
    made = readings(range(60))
    lines = {it: made[it] for it in [*range(12), *range(42, 60)]}
    lines |= {27 + it: made[12 + 2 * it] + made[13 + 2 * it] for it in range(15)}
    found = first_receipts(lines, silence_s=2)
    seconds = {window: second for window, (second, _) in found.items()}
    assert seconds == {0: 10, 10: 31, 20: 36, 30: 41, 40: 50}, found


def check_slow_clock() -> None:
    found = first_receipts(readings(range(30, 90), lag_s=-30), silence_s=4)
    assert not found, found


def main() -> None:
    check_silence()
    check_backlog()
    check_slow_clock()
    check_interval_ends()
    check_stopped_clock(restart_s=None)
    # The window of the restart gets no receipt, and the frozen meter's is full.
    check_stopped_clock(restart_s=35)


if __name__ == "__main__":
    main()
