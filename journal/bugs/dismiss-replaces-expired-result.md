# `dismiss` let one late row replace an expired window's result

**Found by.** An independent tester (a model).

**How it showed.** A final result of 4 rows became one of 1.

**Cause.** The command also calls an expired window whole.

**Fix.** Unless a backfill asks for it, such a window runs again only with as many rows as its result read.

**Test.** `crates/catalog/tests/state/calendar.rs`: `an_expired_window_that_is_called_whole_replaces_no_result_that_read_more`.

**Cost.** Nothing measurable.

**Tried.** Refusing the command. The simulator showed windows that were rightly smaller, and could then never be final.
