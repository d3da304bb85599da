# Many writes of thousands of windows can fill the voters

**Found by.** Reading, after one write had been limited to 40,000 windows.

**Cause.** Every kept window takes room in every voter, and nothing bounds their number.

**Fix.** Only for streams, whose writes of 64 windows or more have a limit together. For narrower writes, spools and loads it is **open**.

**Test.** `known_issue_nothing_bounds_the_windows_of_many_narrow_files_together` in `crates/input/tests/rules/room.rs`.

**Tried,** on paper. A limit on a table's windows: a day of one-second windows is 86,400, and further writes to the same windows still add listings. A 413 has senders split the batch until it passes, and a 503 stops a collector's live rows behind its history.
It needs a budget in bytes for the log's state, which every way in obeys.

**Measured.** Thirteen writes of 39,000 one-minute windows each, which is one meter's year, all got a 202 within seconds. Four minutes later each of three voters had passed 430 MiB, with `memory_mib = 256`, and was still growing.
So a look at the log before each answer would not do: the rows are answered long before they are listed. A refusal in the log would leave a long file half listed, and its first windows would expire before it had room for the last.

The leader could reserve room before the answer, for writes of over a thousand windows only. Smaller batches, spools and a box that is cut off would pass that by, and every expired window keeps a record, so it would bound nothing.
