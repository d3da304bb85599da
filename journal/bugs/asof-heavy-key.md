# An ASOF JOIN on a heavy key ran out of memory

**Found by.** An independent tester (a model).

**How it showed.** A join of 900,000 rows with one key failed on boxes with four threads and 512 MiB.

**Cause.** DataFusion's as-of join holds all the right rows that it is given, and one key cannot be split among tasks.

**Fix.** If they do not fit, both sides are sorted together, and each left row takes the values of the right row before it.

**Test.** `crates/query/tests/query/large.rs`: `an_as_of_join_on_one_key_spills`.

**Cost.** Such a task starts twice.

**Tried.** Smaller shares for several sorts in one task, a cap on their merges, fewer runs for each merge, and smaller batches. None helped, as the
sorts were not the cause.
