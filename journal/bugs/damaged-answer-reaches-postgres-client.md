# A PostgreSQL client got a damaged answer

**Found by.** An independent tester (a model).

**How it showed.** On a box whose reads flipped a bit, a client got a wrong value with no error.

**Cause.** An answer passed through two temporary files without checksums.

**Fix.** Both are [checked](../checked-files.md), and the client gets an error.

**Test.** `an_answer_that_the_disk_has_damaged_is_an_error` in `crates/postgres/src/answer.rs`. It uses the new types, so only the script was seen to fail.

**Cost.** A waiting client holds 32 KiB in place of 16.
