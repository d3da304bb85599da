# Rows that `COPY` left out were not counted

**Found by.** An independent tester (a model).

**How it showed.** A final job had 196 of 200 rows, and `set_aside_rows` 0.

**Cause.** The count ended in a notice.

**Fix.** It goes with the statement's rows into the load.

**Test.** `tests/streams/senders_check.py`: `test_rows_that_a_copy_leaves_out_are_counted`.

**Cost.** None.
