# A query counted a window that a forced recovery lost as empty

**Found by.** An independent tester (a model).

**How it showed.** `sql` gave a count of 0 for 10 rows, where `submit` said that the window had expired.

**Cause.** A query chose its windows by files, receipts and tombstones only.

**Fix.** It also takes those whose input is known to be lost, and so is refused. A backfill names them as expired.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_query_needs_a_window_whose_input_went_in_a_forced_recovery`.

**Cost.** Nothing measurable.
