# NULL was equal to NULL beside a subquery

**Found by.** An independent tester (a model).

**How it showed.** `WHERE kw = (SELECT ... LIMIT 1)` kept the rows where both were NULL.

**Cause.** A subquery becomes a join whose keys match NULL with NULL. The optimizer added the filter's `=` to those keys.

**Fix.** The rule that finds keys leaves such joins alone (`sql/optimizer.rs`).

**Test.** `tests/sql/subqueries.test`.

**Cost.** Such an `=` is tested after the join.
