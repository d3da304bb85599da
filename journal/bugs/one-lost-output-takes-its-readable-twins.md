# One lost output took all with the same bytes out of a backup

**Found by.** An independent tester (a model).

**How it showed.** The restored grid lacked 34 outputs that could be read.

**Cause.** Only the first object of each digest was tried.

**Fix.** Each is tried until one can be read.

**Test.** `an_output_that_is_lost_comes_from_another_with_the_same_bytes` in `crates/node/tests/node/backups.rs`.

**Cost.** None.
