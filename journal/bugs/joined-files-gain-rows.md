# Files that were joined gained rows

**Found by.** An independent tester (a model).

**How it showed.** After `cat a.csv b.csv`, a padded title became a row, the second byte-order mark joined an ID, and the total of each part was
counted.

**Cause.** Only titles that did not fit the table were remembered, only the first mark was dropped, and only the last rows of the last block were
checked for a total.

**Fix.** A padded title is dropped where the header follows it. Marks are dropped at the start of any line. The last row of every part is judged as
the last of the file is, however many blank rows follow. One that may be another title is refused.

**Test.** `crates/table/tests/lost_rows.rs`: `joined_files_give_the_rows_of_their_parts`, `a_total_is_seen_at_the_end_of_any_part`.

**Cost.** One more search of each block.
