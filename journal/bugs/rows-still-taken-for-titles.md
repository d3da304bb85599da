# Rows with gaps were dropped as titles, and a later header became a row

**Found by.** An independent tester (a model).

**How it showed.** A sorted register (`High Street 7,F7,`) loaded as 0 rows of 60. In joined files of text, a header in another order became a row and
swapped the columns below it. A later part with a UTF-8 mark was read in the declared encoding.

**Cause.** Any number of lines that began with words and had a gap were titles. Only the first header and the first mark were known.

**Fix.** Lines that are alike, or like the rows below, are rows. A later line that names the table's columns in another way is refused, and so is a
later mark under another encoding.

**Test.** `crates/table/tests/lost_rows.rs`: `rows_with_gaps_are_not_taken_for_titles`, `a_later_part_with_another_header_or_encoding_is_refused`.

**Cost.** A table of text alone has each cell's first byte compared with a name.
