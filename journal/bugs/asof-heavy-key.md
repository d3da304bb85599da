# An ASOF JOIN on a heavy key runs out of memory (open)

**Found by.** An independent tester (a model).

**How it showed.** A join of 900,000 rows with one key fails on boxes with four threads and 512 MiB.

**Cause.** DataFusion's as-of join holds all the right rows that it is given, and one key cannot be split among tasks.

**Fix.** None yet. The job now fails within seconds as the query's own fault, and blames no box.

**Test.** `crates/query/tests/query/large.rs`: `known_issue_an_as_of_join_on_one_key_spills`, which is expected to fail.

**Cost.** None.

**Tried.** Smaller shares for several sorts in one task, a cap on their merges, fewer runs for each merge, and smaller batches. None helped, as the
sorts were not the cause. It needs an as-of join that streams both sides.
