# Two odd quotes swallowed the rows between them

**Found by.** An independent tester (a model).

**How it showed.** A file had `"6\" duct"` twice in a column that the table did not declare. With a right receipt, a final result had 20 of its 900
rows. A page of zeros in such a column hid rows too.

**Cause.** The scanner took everything between the two cells for one quoted cell, and only declared columns were checked for stray quotes and zeros.

**Fix.** Every cell that spans lines is checked, in any column and in footers. It is refused if it has a stray quote, or if its lines look like rows,
as when two ditto marks pair up. A zero byte anywhere refuses the file.

**Test.** `crates/table/tests/lost_rows.rs`: `odd_quotes_in_a_column_that_is_not_read_swallow_no_rows`, `zeros_hide_no_rows_in_any_column`.

**Cost.** Two more searches of each block for one byte. A valid file whose quoted cell holds lines that fit its own table is refused.

**Tried.** Refusing whenever a later line of the cell fits the table. The last line of a cell in the first column always does, so the first line must
fit too.
