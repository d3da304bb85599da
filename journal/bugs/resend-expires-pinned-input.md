# A file that was stored again made earlier pins count as expired

**Found by.** An independent tester (a model).

**How it showed.** `audit verify` said so seconds after the job, with all rows there.

**Cause.** After `table alter` the file was stored with the new column. A pin was checked by its stored bytes too, and the job's definition could not
have read the wider chunks.

**Fix.** Added columns that a file lacks are not stored, so it gives the same chunks again. A pin is checked by its files and rows.

**Test.** `crates/query/src/files.rs`: `a_file_that_lacks_an_added_column_gives_the_chunks_that_it_gave_before`.
`crates/catalog/tests/state/repeats.rs`: `a_job_keeps_its_input_when_a_lost_file_is_stored_again_in_other_bytes`.

**Cost.** Nothing measurable.

**Tried.** Relaxing the check alone. The export then failed on the wider chunks, and was tried again without end.
