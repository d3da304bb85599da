# Results of a withdrawn reading became final again

**Found by.** An independent tester (a model).

**How it showed.** After `SET (null)`, `withdraw` and `ingest`, 10 of 12 wrong results were current.

**Cause.** A listing's digest had its bytes, window and row count, but not its options.

**Fix.** Every new reading puts its definition into the digest.

**Test.** `readings::a_withdrawn_file_that_is_read_by_other_options_clears_no_result` of `input`.

**Cost.** Undoing a withdrawal after any `ALTER`, or of a file that 0.6.0 read, runs its windows again.
