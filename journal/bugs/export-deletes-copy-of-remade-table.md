# An export deleted the only copy of a dropped table

**Found by.** An independent tester (a model).

**How it showed.** After export, drop and create, a second export removed every file, and exited with 0.

**Cause.** Any whole answer without rows was taken for a withdrawal.

**Fix.** The folder lists a digest of each file together with its table's ID and the token. A file that is not listed loses no row: the export stops there.

**Test.** `tests/streams/ways_in_check.py`: `test_a_table_that_was_made_again_takes_no_row_out_of_an_export`.

**Cost.** A file that 0.6.0 or another token exported must be removed by hand once its rows are withdrawn or corrected. The token stands for the grid, since the API names none, and two grids that were set up alike give a table the same ID.
