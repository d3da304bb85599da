# `export` after a write-off deleted the last copy of lost readings

**Found by** an independent tester (a model).

**How it showed.** A segment's files were written off. The nightly export then replaced one earlier file by a shorter one, and removed another.

**Cause.** `export` takes a missing row for withdrawn unless its query has a notice, and a query gave none of written-off rows.

**Fix.** Under version 2 a query's pin notes such a window, and every client gets a notice. `export` then stops, and keeps the file. Until an upgrade is finalized, there is no such notice, and a box with 0.6.0 may answer. So `export` then takes no missing row for withdrawn.

**Test.** `a_query_knows_of_written_off_rows_until_they_are_back`. It uses the new field, so only the tester's script was seen to fail. `an_export_keeps_its_rows_that_were_written_off_before_the_upgrade_is_finalized` failed before its fix.

**Cost.** Before finalizing, an export after a withdrawal or a correction stops until the earlier file is removed.

**Tried.** Asking whether the window has a source that was given up. That lapses when it expires (`export-after-write-off-and-refill`), so the notice now lasts until each file is back.
