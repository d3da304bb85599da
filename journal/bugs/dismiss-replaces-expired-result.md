# `dismiss` let a few late rows replace an expired window's result

**Found by.** An independent tester (a model).

**How it showed.** A box came back after the window had expired, with one good file and one bad. After `declare-lost` and `dismiss`, a result of 900
rows became a final one of 10.

**Cause.** The command also calls an expired window whole, and `table feeds` did not say that it had expired.

**Fix.** Unless a backfill asks for it, such a window runs again only with every source's own receipt, and as many rows as its result read. `table
feeds` says when earlier files have expired.

**Test.** `crates/catalog/tests/state/calendar.rs`: `an_expired_window_that_is_called_whole_replaces_no_result_that_read_more`.

**Cost.** Nothing measurable.

**Tried.** Refusing the command. The simulator showed windows that were rightly smaller, and could then never be final.
