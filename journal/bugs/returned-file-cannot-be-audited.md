# A job could not be audited after its written-off file had returned

**Found by.** An independent tester (a model).

**How it showed.** `audit verify` waited four minutes for the lost copy, and failed.

**Cause.** Only a live listing got new objects.

**Fix.** Every listing of the same rows gets them.

**Test.** `readings::a_job_reads_the_copy_of_a_file_that_was_written_off_and_has_returned` of `input`.

**Cost.** None.
