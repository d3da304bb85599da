# Half a megabyte of padded rows took a box to 420 MiB

**Found by.** An independent tester (a model).

**How it showed.** With `short_rows = 'pad'` and 992 columns, a file of 20,000 rows of two cells passed the memory of one box after another.

**Cause.** A batch was a block of 256 KiB of text, which bounds its cells only while each has its delimiter. A file that omits added columns had the same fault.

**Fix.** A batch also ends at 524,288 cells of the table's width, and the next goes on in the same block. None begins in a file's last 4 KiB, whose rows are judged together.

**Test.** `a_batch_is_bounded_by_the_cells_that_it_makes_and_not_by_its_text` in `crates/table/tests/csv_files.rs`.

**Cost.** One comparison for each row that is not plain.
