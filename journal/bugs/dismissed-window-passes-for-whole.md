# After `dismiss`, a job by hand took an expired window for whole

**Found by.** Reading.

**How it showed.** It read half of the rows that the window had had, and was final.

**Cause.** `dismiss` both gives up refused files and calls an expired window whole, and nothing remembered the window's size.

**Fix.** The log notes the rows of a table's newest 10,000 expired windows. With fewer, and with no source's own receipt, a job by hand or a query
counts the window as expired.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_job_by_hand_takes_an_expired_window_for_whole_only_once_it_has_its_rows_back`.

**Cost.** About 100 kB for each table.

**Tried.** Asking for as many rows even with receipts. In the simulator a half-written file had expired with a window, which could then never be
final.
