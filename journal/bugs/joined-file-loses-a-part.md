# A part of a joined file was skipped

**Found by.** An independent tester (a model).

**How it showed.** A final result had 60 of 120 rows, with no warning.

**Cause.** Lines above the header or below a footer were taken for rows only if they had the header's width and order.

**Fix.** They refuse the file if, at any width or delimiter, they have a header with a row below it, or several like lines with a time and a number.

**Test.** `crates/table/tests/guesses.rs`: `a_part_with_other_columns_is_neither_titles_nor_a_footer`.

**Cost.** Such lines that are no rows need `comment`. A lone line of another width, without a header, still passes for a title.
