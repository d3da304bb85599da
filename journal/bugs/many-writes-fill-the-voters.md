# Many writes of thousands of windows can fill the voters

**Found by.** Reading, after one write had been limited to 40,000 windows.

**Cause.** Every kept window takes room in every voter, and nothing bounds their number.

**Fix.** None: it is **open**.

**Test.** `known_issue_nothing_bounds_the_windows_of_many_writes_together` in `crates/input/tests/rules/streams.rs`.

**Tried,** on paper. A limit on a table's windows: a day of one-second windows is 86,400, and further writes to the same windows still add listings. A 413 has senders split the batch until it passes, and a 503 stops a collector's live rows behind its history.
It needs a budget in bytes for the log's state, which every way in obeys.
