# Corrections made the next window look short

**Found by.** An independent tester (a model).

**How it showed.** After a window whose readings were all corrected once, a whole result was said to lack 50% of all rows.

**Cause.** The overall share compared raw rows, in which a corrected reading is there twice.

**Fix.** With a `--count` column, the overall share compares the sums of that column.

**Test.** `crates/xorcast/tests/processes/spool/shares.rs`: `rows_that_the_query_counts_once_do_not_raise_the_usual`.

**Cost.** Nothing measurable.

**Tried.** Without a count column nothing tells a correction from a reading, so such a schedule still compares raw rows. It errs towards a share that
is too high.
