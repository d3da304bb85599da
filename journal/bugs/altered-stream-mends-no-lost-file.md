# After an `ALTER`, a repeated write does not mend its lost file (open)

**Found by.** An independent tester (a model).

**How it showed.** With all packs gone, the same write with `ack=grid` was acknowledged, and a query of its window still got no answer. A repeated `COPY` does mend its file.

**Cause.** A stream's file is named by the Parquet that the box makes of it (`stream/src/courier.rs`), and that changes with the table.

**Fix.** None was tried. The file should be named by the cells as they were sent, as a `COPY`'s is.

**Test.** `spool::resending::known_issue_a_write_that_is_repeated_after_an_alteration_is_another_file` of the process tests.

**Cost.** The lost file needs `table write-off`.
