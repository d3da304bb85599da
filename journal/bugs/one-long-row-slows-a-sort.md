# One long list made a sort take hours

**Found by.** The project's own checks.

**How it showed.** `SELECT value FROM range(300000) ORDER BY 1` never ended, in a build between 0.4.0 and 0.5.0.

**Cause.** The series is one list before it is unnested. That long row made the run begin again with batches of one row, and a merge of 300,000
batches is quadratic.

**Fix.** Only the rows that a join or a sort reads count as long, and only those of a join make a run begin again. Tiny batches are put together
before a sort, so a join of long rows cannot bring it back.

**Test.** `tests/postgres/clients_check.py`: `test_a_long_answer_is_whole_and_long_sql_is_refused`, and
`every_query_gives_the_reference_bytes_as_a_schedule`. For the join, `one_long_row_in_a_join_leaves_a_later_sort_quick`.

**Cost.** Nothing measurable.
