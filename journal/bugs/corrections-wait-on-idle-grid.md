# Corrections waited while the grid was idle

**Found by.** The standing check.

**How it showed.** `every_window_ends_whole` failed for 6 of 130 windows at 86ff7cb. The manual was then changed to say that a correction can take
hours.

**Cause.** Every correction of a window older than the newest two was held to a tenth of the time. That share is meant for late rows that never stop,
but one burst of corrections spent it too, and so did the first final results after an outage.

**Fix.** A window's first eight final results neither wait for the share nor are charged to it. Provisional reruns, and windows that keep changing,
are held to it as before.

**Test.** `crates/node/tests/node/reruns.rs`: `old_windows_are_corrected_at_once_but_those_that_keep_changing_take_turns_in_a_tenth_of_the_time`.
Its second half is the earlier test of the share, with the same load and limits.

**Cost.** Where late rows change every window without end, each window gets up to seven more results. With reruns of 10 s and windows of 15 minutes,
that is 8% of the time (calculated).

**Tried.** Not built: letting any rerun start while no other job runs. Under endless late rows the grid would never be idle, and would keep ten times
as many results for ever. And one dashboard that keeps a query running would bring the wait back.
