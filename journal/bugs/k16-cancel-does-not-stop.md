# A cancelled query kept a box's thread

**Found by.** An independent tester (a model).

**How it showed.** A job with `levenshtein` of long texts went on after `job cancel`, and the next job had no result after 45 s.

**Cause.** One call worked through a whole batch.

**Fix.** Every operator yields after each batch, and `levenshtein` gets eight rows at a time, of a bounded length.

**Test.** `crates/xorcast/tests/processes/query_memory.rs`: `a_cancelled_job_gives_its_threads_back`.

**Cost.** The lengths of two texts may multiply to 100 million at most.
