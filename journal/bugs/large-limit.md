# A large LIMIT ran out of memory

**Found by.** An independent tester (a model).

**How it showed.** `ORDER BY ... LIMIT 1000000` failed, where the whole sort took seconds (also `large-limit-fails`).

**Cause.** Every `LIMIT` used DataFusion's sort for the first rows, which cannot spill.

**Fix.** Past 10,000 rows the sort that spills is used.

**Test.** `crates/query/tests/query/large.rs`: `a_large_limit_spills`.

**Cost.** Nothing measurable.
