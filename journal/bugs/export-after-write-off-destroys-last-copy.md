# `export` after a write-off deleted the last copy of lost readings

**Found by** an independent tester (a model).

**How it showed.** A segment's files were written off. The nightly export then replaced one earlier file by a shorter one, and removed another.

**Cause.** `export` takes a missing row for withdrawn unless its query has a notice, and a query gave none of written-off rows.

**Fix.** Under version 2 a query's pin notes such a window, and every client gets a notice. `export` then stops, and keeps the file. Until an upgrade is finalized, there is no such notice.

**Test.** `a_query_knows_of_written_off_rows_until_they_are_back`. It uses the new field, so only the tester's script was seen to fail.

**Cost.** None.

**Tried.** Asking whether the window has a source that was given up. That lapses when it expires (`export-after-write-off-and-refill`), so the notice now lasts until each file is back.
