# An outdated result was called current again

**Found by.** An independent tester (a model): `outdated-result-turns-current-again.py`.

**How it showed.** A result lacked vouched rows. Once those expired in a table that had been made again, or their table was dropped, queries gave its short sum as final.

**Cause.** A job of an earlier table was compared with what is still stored. A drop forgets what the windows had.

**Fix.** It is compared with the windows' content, which outlasts expiry. A drop notes in each window's result that it was outdated. Both need cluster version 2.

**Test.** `a_result_stays_outdated_when_its_later_rows_expire_or_their_table_is_dropped` in `crates/book/tests/state/lost_input.rs`, and the naive twin.

**Cost.** After such a drop only a backfill makes the window current, even if the next table gets just the files that the result read. Jobs by hand and earlier revisions get no note.
