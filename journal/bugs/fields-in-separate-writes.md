# Lines with one key and different fields are not merged (K8)

**Found by.** Reading.

**How it showed.** Of a line for `kw` and a line for `pf`, only one counts.

**Cause.** A line is a whole row, and a key keeps one row.

**Fix.** Within one write, the later line is refused with advice. Between writes it is **still open**: the row that loses is counted in `conflicting_rows`, and `doctor` warns of it.

**Test.** `tests/streams/ways_in_check.py`: `test_known_issue_fields_of_one_key_in_separate_writes_are_not_merged`.

**Cost.** None.

**Tried.** Three ways were weighed. Merging by column when rows are read would make a row that nobody sent, and would change the results of stored rows. A box cannot refuse the second write, which may go to another box. Refusing every line that lacks a field would stop senders that follow the manual.

A box could also remember recent keys, and refuse or merge the second line. Arrival would then decide which field counts, where the manual promises that it never does.

Such a line is byte for byte one that the manual promises to store, that of a meter which lacks a reading. A table whose readings are `NOT NULL` refuses it.
