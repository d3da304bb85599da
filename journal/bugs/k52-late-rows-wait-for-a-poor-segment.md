# Late rows waited for a poor segment's one file

**Found by.** An independent tester (a model).

**How it showed.** 2,000 rows of sound segments were in no result by the deadline.

**Cause.** A rerun could leave out only what the last result had named as left out, and not a file that came after it.

**Fix.** A file that came after a result's pin counts as missing from it.

**Test.** `crates/node/tests/node/segments.rs`: `one_file_of_a_cut_segment_keeps_no_late_rows_of_the_others_out`.

**Cost.** None seen.
