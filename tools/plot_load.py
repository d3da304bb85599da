#!/usr/bin/env python3
"""Plots a cell's shuffle load against r, from files of `xorcast bench -r R --design D --json FILE`. Needs matplotlib."""

import argparse
import json
import statistics
from pathlib import Path
from typing import Any

from matplotlib import pyplot

# Each design's name, what its XOR gain falls short of r, and how it is drawn.
DESIGNS = {"subsets": ("all subsets", 0, "C0", "o"), "resolvable": ("resolvable", 1, "C1", "s")}


def load_of(run: dict[str, Any]) -> float:
    """Bytes sent within cells, over the bytes that are reduced in the cell that holds them."""
    count = run["job"]["bytes"]
    plain = count["repaired"] + count["pulled_in_cell"]
    return float((count["shuffle_sent"] + plain) / (count["held"] + count["decoded"] + plain))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("picture", type=Path)
    parser.add_argument("figures", type=Path, nargs="+")
    args = parser.parse_args()
    benches = [json.loads(path.read_text()) for path in args.figures]
    (members,) = {bench["boxes"] // len(bench["input"]) for bench in benches}
    all_r = range(1, max(bench["policy"]["r"] for bench in benches) + 1)

    figure, axes = pyplot.subplots(figsize=(7.2, 4.6), layout="constrained")
    axes.plot(all_r, [1 - r / members for r in all_r], ":", color="grey", label="theory, no XOR: 1 − r/K")
    for design, (name, shortfall, colour, marker) in DESIGNS.items():
        fitting, gain = all_r[shortfall:], f"(r − {shortfall})" if shortfall else "r"
        theory = [(1 - r / members) / (r - shortfall) for r in fitting]
        axes.plot(fitting, theory, color=colour, label=f"theory, {name}: (1 − r/K) / {gain}")
        own = [bench for bench in benches if bench["policy"]["design"] == design]
        loads = [statistics.median(map(load_of, bench["runs"])) for bench in own]
        axes.plot([bench["policy"]["r"] for bench in own], loads, marker, color=colour, label=f"measured, {name}")
    axes.set(xlabel=f"r, with K = {members} boxes in a cell", ylabel="bytes sent / bytes reduced, in the cell")
    axes.set_ylim(bottom=0)
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(frameon=False, fontsize="small", loc="outside lower center", ncols=2)
    figure.savefig(args.picture, dpi=100)


if __name__ == "__main__":
    main()
