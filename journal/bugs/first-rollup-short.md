# A roll-up's first window was final and short

**Found by.** An independent tester (a model).

**How it showed.** A schedule and its roll-up were set in the middle of the roll-up's window, whose final result had 10 of 20 rows. Also found as
`rollup-short-first-hour`.

**Cause.** No window before the source's `from` counted as missing.

**Fix.** Only a lookback is excused. A job lacks every window of its own range, and a query those from the first that has had readings.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_roll_up_lacks_its_own_windows_before_its_sources_first_but_none_of_its_lookback`.

**Cost.** Such a first result is provisional until the source is backfilled.

**Tried.** Counting every earlier window against a query too. Then `window_start >= '2020-01-01'` could never be answered.
