# Addresses of two lines, and some titles, were refused

**Found by.** An independent tester (a model).

**How it showed.** `"Mr Smith\n12 High St, Leeds, UK"` was taken for swallowed rows, and `Export_2027,,` above the header for a row. Release 0.4.0
read both.

**Cause.** The checks for lost rows judged each line by its width and types alone.

**Fix.** A line with a space after its first delimiter is prose, unless the file is padded. A line of text above the header is compared with the
file's first rows.

**Test.** `crates/table/tests/lost_rows.rs`: `addresses_and_notes_may_span_lines`, `a_title_is_told_from_the_rows_below_it`.

**Cost.** A row above the header that is unlike all of the first 100 rows, and has no ID, is taken for a title.
