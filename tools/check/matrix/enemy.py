"""An enemy chooses s boxes, a kind of fault and a moment. The job must give the reference bytes without them."""

import time

from check.common.packs import holders_by_chunk
from check.common.product import Box, Command, Json
from check.matrix.trial import NAMES, SEGMENT_BOXES, Phases, S, Trial, spin_until

CHOICES = ["holders", "segment", "voters", "output"]
KINDS = ["kill", "pause", "slow", "cut", "wipe"]
MOMENTS = ["before", "map", "shuffle", "reduce", "commit"]
# About what a commit takes from the leader's time stamp to a majority of the voters' disks.
PROPOSAL_S = 0.01


def all_holders_of_batches(trial: Trial) -> list[str]:
    """Greedily, the s boxes whose loss leaves the most chunks with no whole copy."""
    chunks = list(holders_by_chunk(trial.boxes().values()).values())
    victims = set(trial.dice.choice(chunks))
    while len(victims) < S:
        candidates = trial.pick(len(NAMES) - len(victims), but=victims)
        victims.add(max(candidates, key=lambda box: sum(3 ** -len(held - victims - {box}) for held in chunks)))
    return sorted(victims)


def first_to_store_the_output(boxes: list[Box], job: Command) -> list[Box]:
    """Call it as the output phase begins. It returns once s boxes have a new pack, which is before the commit."""

    def stamp(box: Box) -> int:
        return (box.data_dir / "packs").stat().st_mtime_ns

    before = {box: stamp(box) for box in boxes}
    spin_until(lambda: sum(stamp(box) != before[box] for box in boxes) >= S, job)
    return sorted(boxes, key=stamp)[-S:]


def attack(trial: Trial, choice: str, kind: str, moment: str, stage: int, shuffle_delay_s_max: float) -> Json:
    trial.up()
    trial.load()
    leader, voters = trial.roles()
    if choice == "holders":
        names = all_holders_of_batches(trial)
    elif choice == "segment":
        names = trial.pick(S, trial.dice.choice([NAMES[:SEGMENT_BOXES], NAMES[SEGMENT_BOXES:]]))
    elif choice == "voters":
        names = [leader, *voters[: S - 1]]
    else:
        # Until a job writes its output nobody holds it, so the enemy takes the holders of an earlier one.
        names = trial.pick(S, trial.complete("earlier")["output_copies"])
    victims, phases = trial.named(names), Phases(trial.log(leader))
    boxes = trial.named(NAMES)

    if moment == "before":
        trial.fault(kind, names)
        phase, struck_at = "before", time.time()
        job = trial.submit("job")
    else:
        job = trial.submit("job")
        phases.wait_for("output" if moment == "commit" else moment, job, stage)
        if moment == "shuffle":
            time.sleep(trial.dice.uniform(0, shuffle_delay_s_max))
        if (choice, moment) == ("output", "commit"):
            victims = first_to_store_the_output(boxes, job)
        phase, struck_at = trial.strike(kind, victims, lambda: (phases.current(), time.time()))
    report = trial.expect_reference("job", job)
    seconds = time.time() - struck_at
    if choice == "output":
        trial.fetch("earlier")
    if phase == "output":
        late_s = struck_at - report["ended_unix_ms"] / 1000
        phase = "commit" if late_s < 0 else "proposed" if late_s < PROPOSAL_S else "after"
    gain = report["bytes"].get("shuffle_delivered", 0) / max(1, report["bytes"].get("shuffle_sent", 0))
    return {"hit": phase, "seconds": round(seconds, 1), "gain": round(gain, 2), "victims": [v.name for v in victims]}
