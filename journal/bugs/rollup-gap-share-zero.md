# A roll-up that lacked a window had the share 0

**Found by.** An independent tester (a model).

**How it showed.** It had 300 of 400 readings, and its only baseline had 200.

**Cause.** Only missing boxes made a baseline doubtful, and not missing windows.

**Fix.** If a result and all its baselines may lack windows, only a fall is reported. A result that holds a withdrawn file has no shares.

**Test.** `a_roll_up_that_lacks_windows_is_judged_only_by_a_whole_one` in `crates/node/src/schedule/missing.rs`. It was written with the fix, and not
run without it.

**Cost.** Nothing measurable.
