# A `UNION ALL` of over 24 sides failed for lack of memory

**Found by.** Trying to repeat a slow plan of 48 joins, which planned in under a second.

**How it showed.** On a table of two rows, the job failed with "out of memory".

**Cause.** DataFusion gave each side a sort of its own, and each sort set 1 MiB aside.

**Fix.** The sides are sorted together.

**Test.** `a_union_may_have_many_sides` and `a_union_may_have_many_joins` in `crates/query/tests/query/long_sql.rs`. The first failed so without the
fix. The second guards the time to plan, and passes either way.

**Cost.** Nothing measurable.
