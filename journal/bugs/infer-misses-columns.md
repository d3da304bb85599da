# `table infer` missed columns, and a folder's value lost its quotes

**Found by.** An independent tester (a model).

**How it showed.** A quoted heading with a comma was refused, and so was a follower's folder. Columns that only later files have were left out without a word. The value `"q"` in a folder's name became `q`.

**Cause.** The header was split at every comma, only the first file gave names, and a folder's value was read as a cell of CSV.

**Fix.** The reader cuts the header, `_cursor` is no data, a note names the other columns, and a folder's value keeps its quotes.

**Test.** `crates/table/tests/guesses.rs`: `a_draft_names_every_column_of_every_file_and_keeps_its_quotes`. No test has `_cursor`.

**Cost.** None.
