"""Collectors fill spool folders while boxes fail. Only a result with every reading, once, may be called final."""

import json
import shutil
import time
from itertools import pairwise, permutations, product
from pathlib import Path

from check.common.files import drop, drop_receipt, receipt_line
from check.common.oracle import reference
from check.common.product import Json, eventually, require
from check.common.readings import TABLE, make_piece
from check.matrix.trial import NAMES, S, Trial

STEP_S_MAX = 90


def has_files(spool: Path) -> bool:
    return any(path.is_file() for path in spool.rglob("*"))


def boxes_fail_while_spooling(trial: Trial) -> Json:
    trial.up()
    # A spool files rows by their own times, which must be recent.
    hour = time.strftime("%Y-%m-%dT%H", time.gmtime(time.time() - 2 * 3600))
    window, input_dir = f"{hour}:00Z", trial.folder / "input"
    input_dir.mkdir()
    for path in (path for box in NAMES for path in trial.workload.files(box)):
        text = path.read_text().replace("2027-01-05T10", hour)
        (input_dir / f"{path.name}.csv").write_text(text)
    expected = reference(trial.program, input_dir, trial.workload.sql, trial.folder)

    spools = {name: box.spool_dir / TABLE for name, box in trial.boxes().items()}
    for spool in spools.values():
        spool.mkdir()
    eventually(lambda: trial.sources() == NAMES, STEP_S_MAX, "not every box feeds the table")
    receipts = {box: [receipt_line(it.name, it.read_bytes()) for it in input_dir.glob(f"{box}-*")] for box in NAMES}

    leader, _ = trial.roles()
    victims = [leader, *trial.pick(S - 1, but=[leader])]
    kinds = {"kill": victims[0::3], "pause": victims[1::3], "cut": victims[2::3]}
    for path in sorted(input_dir.iterdir()):
        path.rename(spools[path.name.partition("-")[0]] / path.name)

    def files_in_hand() -> int:
        return sum(len(list(spools[box].glob(".taking/*"))) for box in victims)

    eventually(files_in_hand, 10, "no file is being taken", every_s=0.002)
    for kind, names in kinds.items():
        trial.strike(kind, trial.named(names), time.time)
    interrupted = files_in_hand()
    for box, spool in spools.items():
        drop_receipt(spool, window, receipts[box])
    # The window is long past, so a schedule runs it at once, and not again for minutes unless it becomes final.
    healthy = [spool for box, spool in spools.items() if box not in victims]
    eventually(lambda: not any(map(has_files, healthy)), STEP_S_MAX, "files are not taken")
    (trial.folder / "load.sql").write_text(trial.workload.sql)
    trial.run("schedule", "set", "--name", "load", "--sql", trial.folder / "load.sql", "--from", window, "--lookback", "0")

    def result(*options: str) -> Json | None:
        """Checks every final result that it meets."""
        files = ["--output", trial.output("result"), "--report", trial.folder / "report"]
        if trial.start("schedule", "result", "--name", "load", "--window", window, *files, *options).wait().code:
            return None
        report: Json = json.loads((trial.folder / "report").read_text())
        require(options or not report["provisional"], "a provisional result was given unasked")
        require(report["provisional"] or trial.output("result").read_bytes() == expected, "a FINAL result is wrong")
        return report

    def names_the_victims() -> bool:
        return set((result("--provisional") or {}).get("missing_boxes", [])) == set(victims)

    eventually(names_the_victims, STEP_S_MAX, "no provisional result names exactly the faulty boxes", 0.5)
    require(not result(), "a result is final although boxes have not delivered")
    refused = trial.submit("job", window=window).wait()
    require(refused.code == 4 and any(box in refused.stderr for box in victims), f"on an incomplete window, {refused}")
    for kind, names in kinds.items():
        trial.mend(kind, names)
    began = time.monotonic()
    eventually(result, STEP_S_MAX, "there is no final result", 0.2)
    seconds = time.monotonic() - began
    trial.expect_reference("job", trial.submit("job", window=window), expected)
    return {"files_interrupted": interrupted, "seconds_to_final": round(seconds, 1)}


def lost_files_resent(trial: Trial) -> Json:
    """Each box loses three short files with its spool. In whatever order they come again, only the last ends the wait."""
    plans = dict(zip(NAMES, product((5, 20), permutations(range(3)))))
    trial.run("cluster", "up", "--nodes-per-segment", len(plans))
    trial.create_table()
    start = int(time.time()) // 900 * 900 - 3600
    window = time.strftime("%Y-%m-%dT%H:%MZ", time.gmtime(start))
    spools = {box.name: box.spool_dir / TABLE for box in trial.named(plans)}

    def piece(box: str, first: int, end: int) -> tuple[str, bytes]:
        return f"{first}.csv", make_piece(f"{box}-{first}", 1, 0, (start + first, start + end))

    def deliver(spans: dict[str, tuple[int, int]]) -> set[str]:
        """Returns the boxes that the window then waits for."""
        for box, (first, end) in spans.items():
            spools[box].mkdir(exist_ok=True)
            drop(spools[box], *piece(box, first, end))
        eventually(lambda: not any(map(has_files, spools.values())), STEP_S_MAX, "files are not taken")
        lines = trial.run("table", "windows", "--table", TABLE).splitlines()
        return set(next(line for line in lines if line.startswith(window)).partition("waiting for")[2].split())

    deliver(dict.fromkeys(plans, (-60, 100)))
    trial.fault("kill", plans)
    for spool in spools.values():
        shutil.rmtree(spool)
        spool.mkdir()
    trial.fault("restart", plans)
    for box, (file_s, _) in plans.items():
        spans = pairwise([-60, *range(100, 100 + 4 * file_s, file_s), 960])
        drop_receipt(spools[box], window, (receipt_line(*piece(box, *span)) for span in spans))
    waiting = deliver({box: (100 + 3 * file_s, 960) for box, (file_s, _) in plans.items()})
    for turn in range(3):
        excused = {box: plan for box, plan in plans.items() if box not in waiting}
        require(not excused, f"with {turn} of 3 files sent again, the window is WHOLE for {excused}")
        firsts = {box: (100 + order[turn] * file_s, file_s) for box, (file_s, order) in plans.items()}
        waiting = deliver({box: (first, first + file_s) for box, (first, file_s) in firsts.items()})
    require(not waiting, f"everything was sent again, but the window waits for {sorted(waiting)}")
    return {"orders": len(plans)}
