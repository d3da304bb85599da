# A result went on naming an unconfirmed table after `confirm`

**Found by.** An independent tester (a model), in a record of clients with more than s boxes dead and a forced recovery. The record is lost, so these are two ways to what it showed, and may not be its own.

**How it showed.** One window of two schedules stayed provisional for an unconfirmed table, and never ran again.

**Cause.** A window ran again only if it could become final, or had other rows or other missing boxes. One that still lacked a receipt, as does a stream's window that was open at the recovery, kept its result, with the SQL and lookup versions that were in doubt.
And a roll-up that was running at the confirmation, and still lacked a result below, was noted as needing no other job.

**Fix.** The end of the doubt is a reason to run again, and a roll-up that was made in doubt does not settle.

**Test.** `a_window_that_still_lacks_a_source_runs_again_after_the_confirmation` and the next, in `crates/schedule/src/history/lost_changes_tests/unconfirmed.rs`.

**Cost.** One more job for each such window.
