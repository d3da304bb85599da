# `ADD COLUMN` had the rows of running senders refused

**Found by.** An independent tester (a model).

**How it showed.** Meters sent `rssi`, which a table with a version column did not store. After `ADD COLUMN pf`, all four ways in refused all their rows.

**Cause.** An unknown name beside a missing reading [may be its misspelling](misspelt-correction-empties-reading.md), and now every row missed one.

**Fix.** The box that is asked for the change asks the others which names they have left unread. It refuses the change until those are in `ignored_columns`.

**Test.** `test_no_column_is_added_that_would_refuse_a_running_sender` in `tests/streams/ways_in_check.py`.

**Cost.** One request to each box for such a change.

**Still open.** A box does not know the names that it heard before a restart, or before the table's last change. One of 0.8.0 does not say. At first only `table alter` checked, so that a client of the API got no check at all.

**Weighed.** Never missing an optional column, or only beside a like name, would let a misspelt correction empty that column again.
