# `missing_share` failed over a volume that the grid had written

**Found by.** An independent tester (a model).

**How it showed.** After a backfill of three days with 7,000 feeders, a job that read the column failed with "would need the counts of too many keys".
So did a query over a plain load of 700 windows with 12,000 feeders, which now counts all 8.4 million rows.

**Cause.** A job reads a volume in one piece, with the counts of its members and of all results that they are judged by. Those may be over the 2 million that one piece may have.

**Fix.** Such a piece is halved by its results until it fits.

**Test.** `a_volume_with_too_many_counts_is_read_in_slices_that_have_each_result_once` in `crates/node/src/schedule/share_column.rs`.

**Cost.** None where the volume fitted. Otherwise it is fetched once for each slice and each try that failed.
