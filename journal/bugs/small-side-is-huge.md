# Millions of regular rows passed for a small side

**Found by.** An independent tester (a model).

**How it showed.** A plain `NOT EXISTS` over 6.7 million readings took boxes to twice their memory (also `large-query-memory`).

**Cause.** A side was small by its stored bytes, and regular keys take next to none.

**Fix.** A table or a stage's result weighs at least 4 bytes a row, so a side that goes to every box has 262,144 rows at most.

**Test.** `crates/query/tests/query/large.rs`: `regular_rows_are_not_taken_for_few`.

**Cost.** The rows of each result chunk are counted, and some joins take a shuffle that they did not.
