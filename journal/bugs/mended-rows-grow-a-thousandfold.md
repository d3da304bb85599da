# Rows that were set aside were converted twice

**Found by.** An independent tester (a model).

**How it showed.** Mended and delivered again, 2,5 kW counted as 2,500, and the end of an interval moved back by two.

**Cause.** Rows with an implausible time were written after conversion, in the format of outputs.

**Fix.** The reader keeps their lines and the header as the file has them. Parquet's values are spelled as the table reads them.

**Test.** `crates/query/src/files.rs`: `rows_that_were_set_aside_are_converted_once_when_they_come_back`.

**Cost.** None.
