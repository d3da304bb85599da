# A file that was sent again for a new column counted as withdrawn and as late

**Found by.** An independent tester (a model).

**How it showed.** A job with all 100 rows had `later_rows` 100. Of 15 files in one `ingest`, all but one were refused as swept
(`reread-ingest-swept`).

**Cause.** Its old listing was retired as by a withdrawal.

**Fix.** It is set aside for the jobs that pinned it, and nothing else changes.

**Test.** `crates/catalog/tests/state/repeats.rs`: `a_file_that_is_read_again_is_neither_late_nor_withdrawn_and_makes_no_other_look_stale`.

**Cost.** Nothing measurable.
