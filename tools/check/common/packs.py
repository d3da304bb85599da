"""Reads boxes' disks by the format in docs/internals/storage.md, to learn who really holds what."""

import ctypes
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cache

from check.common.product import Box, require

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
COMPRESSION_MAX = 100


@dataclass(frozen=True)
class Pack:
    name: str
    is_whole: list[bool]
    """For each chunk: the pack has the chunk itself, and not a shard of it."""
    pieces: bytes


def varint(stream: Iterator[int]) -> int:
    value = shift = 0
    while (byte := next(stream)) & 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def skip(stream: Iterator[int], count: int) -> None:
    for _ in range(count):
        next(stream)


def parse(name: str, content: bytes) -> Pack:
    require(content[:4] == b"XCP\x01", f"pack {name} is not of the documented format")
    end = 12 + struct.unpack_from("<I", content, 4)[0]
    header = iter(content[12:end])
    varint(header)  # id
    skip(header, 2)  # k, shard
    for _ in range(varint(header)):
        varint(header)  # length
        skip(header, 16)  # digest
    is_whole = []
    for _ in range(varint(header)):
        is_whole.append(bool(next(header)))
        skip(header, 4)  # checksum
    return Pack(name, is_whole, content[end:])


def parse_file(name: str, content: bytes) -> list[Pack]:
    """The file's pack, or those of a bundle."""
    if not name.endswith(".bundle"):
        return [parse(name, content)]
    require(content[:4] == b"XCB\x01", f"bundle {name} is not of the documented format")
    start = 12 + struct.unpack_from("<I", content, 4)[0]
    header, packs = iter(content[12:start]), []
    for _ in range(varint(header)):
        own_name = f"{varint(header):016x}" + (".lean" if next(header) else "")
        end = start + varint(header)
        packs.append(parse(own_name, content[start:end]))
        start = end
    return packs


def pack_names(box: Box) -> set[str]:
    """Of the files, bundles among them."""
    try:
        return {path.name for path in (box.data_dir / "packs").iterdir()}
    except FileNotFoundError:
        return set()


def packs_of(box: Box) -> Iterator[Pack]:
    for name in sorted(pack_names(box)):
        with suppress(FileNotFoundError):
            yield from parse_file(name, (box.data_dir / "packs" / name).read_bytes())


def holders_by_chunk(boxes: Iterable[Box]) -> dict[tuple[str, int], set[str]]:
    holders = defaultdict(set)
    for box in boxes:
        for pack in packs_of(box):
            for chunk in (chunk for chunk, is_whole in enumerate(pack.is_whole) if is_whole):
                holders[pack.name, chunk].add(box.name)
    return holders


@cache
def zstd() -> ctypes.CDLL:
    library = ctypes.CDLL("libzstd.so.1")
    library.ZSTD_decompress.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_char_p, ctypes.c_size_t]
    library.ZSTD_decompress.restype = ctypes.c_ssize_t
    return library


def output_part(pack: Pack) -> bytes:
    """The text that a pack holds of an output, whose chunks are zstd frames. Empty for any other pack."""
    if not all(pack.is_whole) or not pack.pieces.startswith(ZSTD_MAGIC):
        return b""
    text = ctypes.create_string_buffer(len(pack.pieces) * COMPRESSION_MAX)
    length = zstd().ZSTD_decompress(text, len(text), pack.pieces, len(pack.pieces))
    return ctypes.string_at(text, max(0, length))


class OutputFinder:
    """Remembers which packs hold no output, since packs never change. The others are read again for each proof."""

    def __init__(self) -> None:
        self.starts: dict[tuple[str, str], bytes] = {}

    def spans(self, box: Box, output: bytes) -> list[tuple[int, int]]:
        """The byte ranges of `output` that are on this box's disk now."""
        spans = []
        for name in pack_names(box):
            start = self.starts.get((box.name, name))
            if start is None or (start and start in output):
                with suppress(FileNotFoundError):
                    text = output_part(parse_file(name, (box.data_dir / "packs" / name).read_bytes())[0])
                    self.starts[box.name, name] = text[:200]
                    if text and (place := output.find(text)) >= 0:
                        spans.append((place, place + len(text)))
        return sorted(set(spans))
