# After a recovery, `first.NAME` gave a revision as the first result

**Found by.** An independent tester (a model).

**How it showed.** A recovery lost a window's first output and not its revision. `first.NAME` gave the revision, as final.

**Cause.** It took the first job that has an output, and passed over IDs that had come back as lost.

**Fix.** A window has no first result if a lost ID comes before its first known one, so it is a gap of `first.NAME` until a box hands that job in. The same holds for a window between a backup and its restore, whose first result the old grid may have issued.

**Test.** `a_window_has_no_first_result_while_a_lost_job_may_have_given_it` in `crates/book/tests/state/forecasts.rs`.

**Cost.** A query of `first.NAME` over such a window needs `--provisional` for good.
