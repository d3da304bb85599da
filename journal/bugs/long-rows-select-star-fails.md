# A `WHERE` over long rows ran out of memory

**Found by.** An independent tester (a model).

**How it showed.** `SELECT *` of 1,024 rows of 600 kB failed with "out of memory" if it had a `WHERE` that kept them all.

**Cause.** DataFusion's filter gathers 8,192 rows, however long they are.

**Fix.** A filter gives each batch on as it comes, and small ones are then put together by their bytes.

**Test.** `a_filter_gives_long_rows_before_it_has_read_thousands`. It was not run without the fix.

**Cost.** Nothing measurable.
