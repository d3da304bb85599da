"""Judges whether memory, open files, the log and the disk stayed level through a soak run's afternoon."""

import statistics
from collections import defaultdict
from dataclasses import dataclass

from check.common.product import Json
from check.soak.diary import of_kind

ROWS_SHOWN_MAX = 16
NOON, EVENING, SPAN = 0.5, 0.8, 0.2
"""As shares of the day: the two spans that are compared begin then."""
PEAK_GROWTH_MAX = 1.25
RECORD_MB = 0.003
"""What a voter keeps for a result: its job, with the statistics while it is recent, and a line of the audit trail."""
COMPACTION_MB = 0.5
"""A voter has its log in memory, and compacts it in steps of 2,000 entries."""


@dataclass(frozen=True)
class Level:
    name: str
    is_of_process: bool
    has_peak: bool = True
    slack: float | None = None
    """How far the median box's floor may rise, beyond the records of new results. Without it, only the peak counts."""
    records: float = 0
    """The copies of each record that it counts on a voter."""
    voter_slack: float = 0


LEVELS = [
    Level("resident MB", True),
    Level("heap MB", True),
    Level("allocated MB", True, has_peak=False, slack=0.1, records=1, voter_slack=COMPACTION_MB),
    Level("open files", True, slack=0),
    # The entries behind a snapshot may come to half its size.
    Level("log MB", False, records=1.5),
    Level("snapshot MB", False, has_peak=False, slack=0.02, records=1),
    Level("disk MB", False, slack=0.1),
]

Readings = dict[int, dict[str, Json]]
"""By window and box."""


def show_levels(notes: list[Json], day: Json) -> list[str]:
    """Returns the failures."""
    readings: Readings = defaultdict(dict)
    results = {}
    for note in of_kind(notes, "levels"):
        readings[note["window"]] |= note["of"]
        results[note["window"]] = note["results"]
    print("window", *(f"{level.name:>13}" for level in LEVELS), "  (the mean box, and the fullest)")
    for number in sorted(readings)[:: -max(1, -(-len(readings) // ROWS_SHOWN_MAX))][::-1]:
        rows = [figures({number: readings[number]}, level) or [0] for level in LEVELS]
        print(f"{number:6}", *(f"{statistics.mean(row):6.1f} {max(row):6.1f}" for row in rows))
    if not day["must_be_level"]:
        return []
    noon, evening = (
        {number: boxes for number, boxes in readings.items() if begin <= number / len(day["windows"]) <= begin + SPAN}
        for begin in (NOON, EVENING)
    )
    if not (noon and evening):
        return ["the levels were not read all afternoon"]
    added = results[min(evening)] - results[min(noon)]
    print(f"from noon to evening, with {added} more results:")
    failures = [failure for level in LEVELS for failure in judge(level, noon, evening, added)]
    show_leader(noon, evening)
    return failures


def show_leader(noon: Readings, evening: Readings) -> None:
    """The lead moves, so each reading is of whichever box had it then."""
    spans = [
        {number: {name: row for name, row in boxes.items() if row.get("leads")} for number, boxes in span.items()}
        for span in (noon, evening)
    ]
    names = (" ".join(sorted({name for boxes in span.values() for name in boxes})) or "not read" for span in spans)
    print("the leader, which was {} at noon and {} in the evening:".format(*names))
    for level in LEVELS:
        before, after = (figures(span, level) for span in spans)
        if before and after:
            print(f"  {level.name}: floor {min(before):g} to {min(after):g}, peak {max(before):g} to {max(after):g}")


def figures(readings: Readings, level: Level, name: str | None = None) -> list[float]:
    rows = (row for boxes in readings.values() for box, row in boxes.items() if name in (None, box))
    return [row[level.name] for row in rows if level.name in row]


def judge(level: Level, noon: Readings, evening: Readings, added: int) -> list[str]:
    """A peak shows one box that runs away. A floor, which no passing job or compaction moves, shows a slow leak."""
    before, after = (max(figures(span, level), default=0) for span in (noon, evening))
    line = f"  {level.name}: peak {before:g} to {after:g}"
    records = level.records * added * RECORD_MB
    has_grown = level.has_peak and after > max(before * PEAK_GROWTH_MAX, before + records)
    failures = [f"the peak of {level.name} grew from {before} to {after}"] if has_grown else []
    if level.slack is not None:
        rises = floor_rises(level, noon, evening)
        failures += [] if rises.get(True) else [f"no voter could be judged by {level.name}"]
        for is_voter, of_boxes in sorted(rises.items()):
            who, rise = ("voter" if is_voter else "other box", statistics.median(of_boxes.values()))
            most, name = max((rise, name) for name, rise in of_boxes.items())
            allowed = level.slack + is_voter * (records + level.voter_slack)
            line += f"; median {who}'s floor {rise:+.3f} (at most {allowed:.3f}), highest {most:+.3f} ({name})"
            failures += [f"the median {who}'s {level.name} rose by {rise:.3f}"] if rise > allowed else []
    print(line)
    return failures


def floor_rises(level: Level, noon: Readings, evening: Readings) -> dict[bool, dict[str, float]]:
    """For boxes with a snapshot of the log, and for others. A restart would hide a process's leak, so those boxes are left out."""
    rises: dict[bool, dict[str, float]] = defaultdict(dict)
    for name in {name for boxes in noon.values() for name in boxes}:
        rows = [boxes[name] for boxes in (noon | evening).values() if name in boxes]
        roles = {"snapshot MB" in row for row in rows}
        has_restarted = level.is_of_process and len({row["pid"] for row in rows}) > 1
        before, after = figures(noon, level, name), figures(evening, level, name)
        if before and after and len(roles) == 1 and not has_restarted:
            rises[roles.pop()][name] = min(after) - min(before)
    return rises
