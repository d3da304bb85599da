# A commit that the log refused was computed again for ever

**Found by.** Reading.

**How it showed.** Not seen. An output whose list of parts passes the 8 MiB of an entry was taken for one that had been swept.

**Cause.** Every refusal of a commit led to a new try.

**Fix.** A commit that is refused as invalid fails the job.

**Test.** `a_commit_that_is_too_long_for_the_log_fails_its_job` in `crates/node/tests/node/operations.rs`, with entries of 300 bytes at most.

**Cost.** Nothing measurable.
