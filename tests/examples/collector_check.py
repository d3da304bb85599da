#!/usr/bin/env python3
"""Runs examples/collector.py on a meter whose clock has stopped, with a file a second."""

import runpy
import tempfile
from pathlib import Path

FROZEN = b"1970-01-01T00:00:01Z,M1,%d\n"


def check(restart_s: int | None) -> None:
    example = runpy.run_path(str(Path(__file__).parents[2] / "examples/collector.py"))
    names = example["Outbox"].send_file.__globals__
    names.update(FURTHER_RECEIPT_LINES_MAX=20, sync=lambda _: None)
    with tempfile.TemporaryDirectory() as folder:
        spool = Path(folder, "spool")
        for second in range(60):
            if second in (0, restart_s):
                outbox = example["Outbox"](Path(folder, "outbox"), spool)
                collector = example["Collector"](outbox, b"ts,m,v\n", 10, 1, second)
            collector.add(FROZEN % second)
            collector.wake(second + 1)
        receipts = [path.read_text().splitlines() for path in spool.glob("*.receipt")]
        assert len(receipts) == (5 if restart_s else 6), receipts
        assert max(map(len, receipts)) == 20, receipts
        named = {line.split()[-1] for lines in receipts for line in lines}
        unnamed = {path.name for path in spool.glob("*.zst")} - named
        assert not unnamed, unnamed


def main() -> None:
    check(restart_s=None)
    # The window of the restart gets no receipt, and the frozen meter's is full.
    check(restart_s=35)


if __name__ == "__main__":
    main()
