# A Parquet result with two columns `window_start` lost the second

**Found by.** An independent tester (a model).

**How it showed.** `results.NAME` gave NULL for `window_start_2`.

**Cause.** The writer numbered the second name, and the reader numbered it again, to a name that the table did not have.

**Fix.** The reader also tries the names without the writer's numbers, and takes those that the table has.

**Test.** `namesakes_of_the_tables_own_columns_keep_their_values`.

**Cost.** None. No output changes.
