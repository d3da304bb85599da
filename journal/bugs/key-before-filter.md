# A row that the `WHERE` drops failed the job

**Found by.** An independent tester (a model).

**How it showed.** `SELECT day::DATE, percentile_disc(...) FROM r WHERE kw >= 0 GROUP BY 1` failed on a `day` that was out of range only in dropped
rows, if those were 2% of all. With 50% it was right.

**Cause.** A filter that keeps most rows is left to the reducer, if the key cannot fail. Every cast to a date or time was taken to be such a key.

**Fix.** In `crates/query/src/cut/key.rs`, only a cast from another date or time is.

**Test.** The tester's script holds at ab06273. `a_key_that_can_fail_waits_for_the_filter` in `crates/query/tests/query/exactness.rs`
came later. It fails if every key is taken to be safe.

**Cost.** With such a key, the map applies the filter.
