# In a table that was made again with shorter windows, an old window read only the first

**Found by.** An independent tester (a model).

**How it showed.** A final result of 10 rows took the place of one of 40, though all 40 were there with receipts.

**Cause.** The window kept a job that had no range, and that now meant one short window.

**Fix.** Such a rerun reads the schedule's whole window, and its rows are counted over that.

**Test.** `a_window_reads_all_its_time_in_a_table_that_is_made_again_with_shorter_windows` in `crates/schedule/src/history/tests.rs`.

**Cost.** None.

The first try also widened the windows of a schedule that 0.4.0 had moved to longer ones, and gave a final 51 rows for 11. Only a table that
was made after the job counts now: `a_window_keeps_its_length_though_release_0_4_0_moved_its_schedule_to_longer_ones`. Changes are looked for
in the whole window too.
