"""What this machine's boxes hold: memory, open files, log and disk."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from check.common.packs import output_part, pack_names, parse_file
from check.common.product import Box, Cluster, Json

SCRAPE_S_MAX = 0.5
SCRAPES_AT_ONCE = 16
PACKS_REMEMBERED = 500_000


def measure(cluster: Cluster, results: list[Json]) -> dict[str, Json]:
    """By box. Kept results are meant to grow, so the disk is counted without them."""
    boxes = list(cluster.boxes().values())
    with ThreadPoolExecutor(SCRAPES_AT_ONCE) as pool:
        levels = dict(
            zip((box.name for box in boxes), pool.map(lambda box: of_process(cluster, box), boxes), strict=True)
        )
    folders = [box.data_dir.resolve() for box in boxes]
    # `du` counts nothing twice, so the second list is without the first.
    sizes = sizes_of([folder / "catalog" for folder in folders] + folders)
    for box, folder in zip(boxes, folders, strict=True):
        kept = kept_bytes(box, results)
        levels[box.name]["log MB"] = round(sizes.get(folder / "catalog", 0) / 1e6, 3)
        levels[box.name]["disk MB"] = round((sizes.get(folder, 0) - kept) / 1e6, 3)
        with suppress(OSError):
            levels[box.name]["snapshot MB"] = round((folder / "catalog/snapshot").stat().st_size / 1e6, 3)
    return levels


def kept_bytes(box: Box, results: list[Json]) -> float:
    """What the box's copies of these results take on its disk. Outputs beyond them are left to count as growth."""
    stored = text = 0
    for name in pack_names(box):
        with suppress(FileNotFoundError):
            pack_stored, pack_text = output_sizes(box.data_dir / "packs", name)
            stored, text = stored + pack_stored, text + pack_text
    listed: int = sum(job["output_bytes"] for job in results if box.name in job["output_copies"])
    return stored * min(1, listed / text) if text else 0


@lru_cache(PACKS_REMEMBERED)
def output_sizes(folder: Path, name: str) -> tuple[int, int]:
    """The bytes of a pack and of the output's text in it, or zeros for any other pack."""
    content = (folder / name).read_bytes()
    text = output_part(parse_file(name, content)[0])
    return (len(content), len(text)) if text else (0, 0)


def of_process(cluster: Cluster, box: Box) -> Json:
    levels: Json = {"pid": box.pid}
    with suppress(OSError, IndexError):
        process = Path(f"/proc/{box.pid}")
        status = (process / "status").read_text()
        for name, label in [("resident MB", "VmRSS:"), ("heap MB", "RssAnon:")]:
            levels[name] = round(int(status.split(label)[1].split()[0]) * 1024 / 1e6, 2)
        levels["open files"] = len(list((process / "fd").iterdir()))
        metrics = cluster.ask(box.name, "GET", "/metrics", wait_s=SCRAPE_S_MAX).body
        levels["allocated MB"] = round(int(re.findall(rb"\nxorcast_heap_bytes (\d+)", metrics)[0]) / 1e6, 3)
        levels["leads"] = b"\nxorcast_is_leader 1" in metrics
    return levels


def sizes_of(folders: list[Path]) -> dict[Path, int]:
    """Files that vanish meanwhile make `du` complain, and are left out."""
    listing = subprocess.run(["du", "--summarize", "--bytes", *folders], capture_output=True, text=True, check=False)
    return {Path(path): int(size) for size, path in (line.split("\t") for line in listing.stdout.splitlines())}
