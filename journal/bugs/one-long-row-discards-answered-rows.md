# One long row made a box discard answered rows

**Found by.** An independent tester (a model).

**How it showed.** A row of over 15 MiB got a 202, and 2,900 others were set aside with it. In a write to two tables it gave a 400, though one table had its rows.

**Cause.** Only the file that a box makes of its rows had that limit. Each table's rows were handed on before the next were read.

**Fix.** Such a row is bad when it is read. Every table's rows are read before any are handed on.

**Test.** `crates/table/tests/writes.rs`: `a_row_that_no_file_could_hold_is_bad`.

**Cost.** None.
