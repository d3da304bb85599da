# Any `ALTER` passed for a new column

**Found by.** An independent tester (a model).

**How it showed.** A file that came again outdated the result of an expired window for good. A repeated `COPY` turned 1.234 into 1234.

**Cause.** The log cannot read definitions, so it stored anew every file that had an optional column.

**Fix.** The box says so only if the file has a column that it was not stored with. A repeated statement never has.

**Test.** `spool::resending::a_file_that_has_all_its_columns_is_not_stored_anew_after_an_alteration` of the process tests.

**Cost.** None.
