# One row of text above the header was taken for a title

**Found by.** Reading.

**How it showed.** `spare,none` above the header of a register whose other rows were like `M1,F1` was dropped without a word.

**Cause.** Any line with no ID that was unlike the rows below, or had one cell filled, was a title.

**Fix.** It is refused if a row below has the same cells filled, or if the file is in sorted order with its header. A blank line, a label or a date
still marks a block of titles, and a phrase with gaps above IDs is still a heading.

**Test.** `one_line_of_text_above_the_header_is_refused_unless_something_shows_it_to_be_a_title` in `crates/table/tests/lost_rows.rs`.

**Cost.** A title of one word directly above a table of one column is refused until `comment` names it.

**Tried.** Refusing every line that fits. `Sheet1,,` is how a spreadsheet saves any title, and such files are ordinary. What is left cannot be told
apart: a row with just one cell filled, unlike any of the first hundred, at the top of an unsorted file, has that title's bytes. The sender is [told](title-dropped-unseen.md).
That is **still open**: `known_issue_a_lone_row_of_one_word_above_the_header_passes_for_a_title` in `crates/table/tests/guesses.rs`.

**Tried, and undone.** Refusing one word only in a lookup table, or one of text alone, where a name by itself is a whole row. That refused an ordinary header of two rows, and a name of several words still passed.
