"""Reports on a soak run from the diaries of all its machines. Exits with 0 if it kept every promise."""

import argparse
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from check.common.product import Json
from check.soak.diary import of_kind, read
from check.soak.growth import show_levels

TROUBLES = {"down", "straggler", "left_out", "task_failed", "result_lost"}


def report(notes: list[Json]) -> list[str]:
    """Prints the report, and returns the failures."""
    if not (ends := of_kind(notes, "end")):
        print("FAILED: the run has not ended")
        return ["the run has not ended"]
    day = max(ends, key=lambda end: end["at"])
    failures = [note["text"] for note in of_kind(notes, "failure")]
    if len({segment for end in ends for segment in end["segments"]}) < day["segments_in_grid"]:
        failures.append("a machine's diary is missing, or has not ended")
    committed = {job_id for window in day["windows"] for job_id in window["results"]}
    checked = {note["job_id"] for note in of_kind(notes, "checked")}
    whole = {note["window"] for note in of_kind(notes, "whole")}
    print(f"\n{len(checked)} of {len(committed)} results match the reference run on their pinned input")
    print(f"{len(whole)} of {len(day['windows'])} windows end with a result that has every file handed over")
    if checked != committed or len(whole) < len(day["windows"]):
        failures.append("not every result has passed its check")
    show_faults(notes, day)
    show_times(notes, day)
    failures += show_levels(notes, day)
    print(*(f"FAILED: {failure}\n" for failure in failures), sep="", end="")
    return failures


def show_faults(notes: list[Json], day: Json) -> None:
    strikes = Counter(note["event"] or note["action"] for note in of_kind(notes, "struck"))
    strikes.update("machine without power" for _ in of_kind(notes, "resumed"))
    print("faults:", ", ".join(f"{count} {name}" for name, count in strikes.items()) or "none")
    if silence_s := sum(note["at"] - note["since"] for note in of_kind(notes, "unanswered")):
        print(f"machines went without an answer from the log for {silence_s:.0f} s in all")
    print(
        "boxes that each first result lacked:",
        *(len(it["first"]["missing_boxes"]) for it in day["windows"] if it["first"]),
    )
    counts = [len(faulty_at(notes, window["close"])) for window in day["windows"]]
    print(f"faulty boxes at a close: least {min(counts)}, median {statistics.median(counts):g}, most {max(counts)}")


def faulty_at(notes: list[Json], unix_s: float) -> dict[str, str]:
    faulty: dict[str, str] = {}
    for note in sorted((note for note in notes if "boxes" in note and note["at"] < unix_s), key=lambda it: it["at"]):
        for box in note["boxes"]:
            faulty.pop(box, None)
            if note["kind"] == "struck":
                faulty[box] = note["action"]
    return faulty


def events(notes: list[Json]) -> list[tuple[str, float, float]]:
    """Each with its begin and end."""
    times = defaultdict(list)
    for note in notes:
        if note.get("event"):
            times[note["event"]].append(note["at"])
    outages = [("power cut", note["since"], note["at"]) for note in of_kind(notes, "resumed")]
    outages += [("no answer from the log", note["since"], note["at"]) for note in of_kind(notes, "unanswered")]
    return [(event, min(ats), max(ats)) for event, ats in times.items()] + outages


def show_times(notes: list[Json], day: Json) -> None:
    for title in ["first", "final"]:
        if times := [window[f"{title}_s"] for window in day["windows"] if window[f"{title}_s"] is not None]:
            print(f"close to {title} result: median {statistics.median(times):.1f} s, worst {max(times):.1f} s")
    for number, window in enumerate(day["windows"], 1):
        close, first_s = window["close"], window["first_s"]
        if first_s is not None and first_s > day["late_after_s"]:
            causes = {event for event, begin, end in events(notes) if begin < close + first_s and close < end}
            print(
                f"late: window {number}, {first_s:.1f} s ({', '.join(sorted(causes)) or 'no event'}): {account(window)}"
            )


def account(window: Json) -> str:
    """Where the time to its first result went."""
    job = window["first"]
    spent = {"before the job": window["started_s"], **job["seconds"]}
    spent["under another leader, or waiting its turn"] = window["first_s"] - sum(spent.values())
    troubles = Counter(event["kind"] for event in job["timeline"] if event["kind"] in TROUBLES)
    parts = [f"{seconds:.1f} s {what}" for what, seconds in spent.items() if seconds >= 0.3]
    return ", ".join(parts + [f"{count} x {kind}" for kind, count in troubles.items()])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("diaries", type=Path, nargs="+")
    return bool(report([note for path in parser.parse_args().diaries for note in read(path)]))
