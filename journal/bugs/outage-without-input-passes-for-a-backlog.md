# An outage whose input had gone passed for a backlog

**Found by.** [The ordinary week](../ordinary-week.md).

**How it showed.** After a restore without input, or an expiry, the keys that were short in a collector's outage were held for all of `--stale-after`.

**Cause.** A box counted as delivering once it no longer owed a window.

**Fix.** A window that has no readings and is owed none shows no delivery, and will not grow.

**Test.** `an_outage_whose_window_has_no_input_any_more_is_no_backlog` in `crates/xorcast/tests/processes/warnings/mod.rs`, and one for expiry in `crates/warn/src/backlog.rs`.

**Cost.** None was seen.
