#!/usr/bin/env python3
"""Runs examples/collector.py on a meter whose clock has stopped, with a file a second."""

import runpy
import tempfile
from pathlib import Path

FROZEN = b"1970-01-01T00:00:01Z,M1,%d\n"


def main() -> None:
    example = runpy.run_path(str(Path(__file__).parents[2] / "examples/collector.py"))
    names = example["Outbox"].send_file.__globals__
    names.update(FURTHER_RECEIPT_LINES_MAX=20, sync=lambda _: None)
    with tempfile.TemporaryDirectory() as folder:
        spool = Path(folder, "spool")
        collector = example["Collector"](example["Outbox"](Path(folder, "outbox"), spool), b"ts,m,v\n", 10, 1, 0)
        for second in range(60):
            collector.add(FROZEN % second)
            collector.wake(second + 1)
        receipts = [path.read_text().splitlines() for path in spool.glob("*.receipt")]
        assert max(map(len, receipts)) == 20, receipts
        named = {line.split()[-1] for lines in receipts for line in lines}
        assert named == {path.name for path in spool.glob("*.zst")}, named


if __name__ == "__main__":
    main()
