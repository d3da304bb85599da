# After an `ALTER`, a repeated write did not mend its lost file

**Found by.** An independent tester (a model).

**How it showed.** With all packs gone, the same write with `ack=grid` was acknowledged, and a query of its window still got no answer. A repeated `COPY` did mend its file.

**Cause.** A stream's file was named by the Parquet that the box makes of it, and that holds the table's definition.

**Fix.** It is named by its rows' values, less any last columns that are all NULL (`table/src/read/writes/identity.rs`).

**Test.** `spool::resending::a_write_that_is_repeated_after_an_alteration_mends_its_lost_file` of the process tests.

**Cost.** A box unpacks its rows once more. A write that now gives other values, as for an added column, is another file. So is one that 0.6.0 stored, or one in other batches. Its lost file needs `table write-off`.

**Rejected.** Naming it by the request's bytes. After a time zone was mended, the log would take the rows that are now right for a repeat, and drop them.
