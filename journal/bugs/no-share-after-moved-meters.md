# A key that may have lost meters to another has no share (open)

**Found by.** The fix of [moved meters](k29-switch-reads-as-missing.md).

**How it shows.** After a lookup table moves a meter from B to A, B's share is null for up to four windows, though every reading is there.

**Cause.** Earlier counts are by the old version, and nothing says how many of B's readings moved.

**Considered, and not built.** Calling a fall a move when the total is level gives a false 0: a new meter on A and a dead one on B have just the same counts. Running the last window again with the new version would be exact, but needs its input, and a job whose output is kept without being a result.

**Test.** `tests/results/history_check.py`: `test_known_issue_a_feeder_that_only_gave_a_meter_away_has_no_share`.

**Cost.** None.
