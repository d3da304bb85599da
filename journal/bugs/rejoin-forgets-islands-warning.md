# An island's warning vanished at the rejoin

**Found by.** An independent tester (a model).

**How it showed.** A warning that an island held for an unknown key was never cleared, and no receiver got it. One whose alert was removed during the cut stayed at the broker (`k69-island-warning-outlives-its-alert`).

**Cause.** An island's board was only in its first box's memory.

**Fix.** [Every box keeps it, and hands it in](../kept-boards.md).

**Test.** `test_an_islands_warning_outlasts_its_boxes_and_reaches_the_log` in `tests/warnings/delivery_check.py`.

**Cost.** On an island, each change of a warning goes to every box, and onto its disk.
