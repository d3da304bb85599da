# `export` took lost or expired rows for withdrawn

**Found by** an independent tester (a model).

**How it showed.** After a forced recovery, a second export deleted the only copy of the rows that were lost. So it did after a window had expired and been filled again in part (`export-after-refill-drops-corrections`).

**Cause.** Any missing row passed for withdrawn, unless the query had a notice.

**Fix.** Each window has a position since which only withdrawals have taken rows from it: that of its table's creation, its last expiry or write-off, or the last forced recovery. `export` notes it with each file, and takes rows out only while it is the same.

**Test.** `a_window_stays_intact_through_withdrawals_and_through_no_other_loss` in `crates/book/tests/state/refills.rs`. It uses the new field, so it was not seen to fail.

**Cost.** One more read of the log for each window, and two if it has changed.

A first export of a window that awaits a load gives a notice, as any query does, and goes on (`export-passes-a-missing-load`). The manual now says so.
