"""Writes files and receipts as the manual tells a collector to."""

import os
from collections.abc import Iterable
from pathlib import Path

from check.common.product import sha256


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def drop(folder: Path, name: str, content: bytes) -> None:
    (folder / f".{name}").write_bytes(content)
    sync(folder / f".{name}")
    (folder / f".{name}").rename(folder / name)
    sync(folder)


def receipt_line(name: str, content: bytes) -> str:
    return f"{sha256(content)}  {name}\n"


def drop_receipt(folder: Path, window: str, lines: Iterable[str]) -> None:
    drop(folder, f"{window}.receipt", "".join(lines).encode())
