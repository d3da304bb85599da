# A pushed table of which 0.3.0 had expired every window passed for never fed

**Found by.** Reading.

**How it showed.** A query over its past gave no rows, as final.

**Cause.** That release left no trace of expired windows, and the entry that mends this has no time to go by.

**Fix.** The first entry that has the grid's time marks every window from over a retention ago as expired.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_pushed_table_of_which_0_3_0_expired_every_window_does_not_pass_for_never_fed`.

**Cost.** Old history that is loaded into such a table, even one that was never fed, needs `dismiss`.
