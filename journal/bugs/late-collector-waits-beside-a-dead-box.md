# Beside a dead box, a late collector's window waited for minutes

**Found by.** [The ordinary week](../ordinary-week.md). The list of its jobs showed the cause.

**How it showed.** Its readings were in, and its window ran again 111 s later, which was 28 windows. The keys that were short in it kept their warnings meanwhile.

**Cause.** With a box dead, every rerun is provisional, and those of older windows share a tenth of the grid's time. The forecast's reruns of its own old windows had spent that.

**Fix.** A rerun that lacks fewer boxes than the window's result starts without room, four times for each window, unless it looks back. At first it was still paid for.
The record of service then failed once: 13 s of reruns in a row left a debt that held all others back for 75 s, and a window whose lost file had come again was not run within the check's time. So it is no longer charged.

**Test.** `a_late_box_is_taken_in_beside_a_dead_one_though_other_reruns_have_spent_the_share` and the next, in `crates/node/tests/node/reruns.rs`, and `dead_box_and_late_collector` in `tests/warnings/week_check.py`.

**Cost.** While boxes deliver backlogs, reruns can take over a tenth of the time, as they do when no box is dead. The earlier windows of a lookback on a lookback still wait, and hold their keys for `--stale-after` at most.
