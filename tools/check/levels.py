"""What this machine's boxes hold: memory, open files, log and disk."""

import subprocess
from contextlib import suppress
from pathlib import Path

from product import Cluster, Json


def measure(cluster: Cluster, results: list[Json]) -> dict[str, list[float]]:
    """A figure for each box that runs. Kept results are meant to grow, so the disk is counted without them."""
    boxes = list(cluster.boxes().values())
    levels: dict[str, list[float]] = {"memory MiB": [], "of it heap": [], "open files": []}
    for box in boxes:
        with suppress(OSError, IndexError):
            process = Path(f"/proc/{box.pid}")
            status = (process / "status").read_text()
            for name, label in [("memory MiB", "VmRSS:"), ("of it heap", "RssAnon:")]:
                levels[name].append(round(int(status.split(label)[1].split()[0]) / 1024, 1))
            levels["open files"].append(len(list((process / "fd").iterdir())))
    # `du` counts nothing twice, so the second list is without the first.
    sizes = sizes_of([box.data_dir / "catalog" for box in boxes] + [box.data_dir for box in boxes])
    levels["log MB"] = [round(sizes.get(box.data_dir / "catalog", 0) / 1e6, 2) for box in boxes]
    kept = [sum(job["output_bytes"] for job in results if box.name in job["output_copies"]) for box in boxes]
    levels["disk MB"] = [round((sizes.get(box.data_dir, 0) - it) / 1e6, 2) for box, it in zip(boxes, kept, strict=True)]
    return levels


def sizes_of(folders: list[Path]) -> dict[Path, int]:
    """Files that vanish meanwhile make `du` complain, and are left out."""
    listing = subprocess.run(["du", "--summarize", "--bytes", *folders], capture_output=True, text=True, check=False)
    return {Path(path): int(size) for size, path in (line.split("\t") for line in listing.stdout.splitlines())}
