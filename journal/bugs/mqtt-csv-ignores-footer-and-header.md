# A message of CSV was read without its table's options

**Found by.** An independent tester (a model).

**How it showed.** A declared `Total` line and a row that was commented out were stored, so a sum doubled. With `header = 'ignored'`, a column under another heading was NULL.

**Cause.** The collector cut the CSV into rows, and it has no definition.

**Fix.** The message travels whole inside one JSON object, and the box cuts it with the table's reader of files. 0.6.0 cannot read such an object, so the collector writes it only once its box has given the spool an extended attribute, which it does under cluster version 2. That was a file at first, so an emptied spool never looked empty.

**Test.** `crates/table/tests/routes.rs`: `a_message_of_csv_is_read_by_the_options_of_its_table`.

**Cost.** Until an upgrade is finalized, messages are cut as before. The cells of a message are converted twice: once for the checks of a file, and once beside the rows of other messages.

**Tried.** Always going by position under `header = 'ignored'`. An independent tester (a model) showed that this swapped the values of a sender which names its columns in another order. A header that names the key and has a column in another's place now goes by names.

**Script.** `mqtt-header-is-now-ignored`, for the first fix.
