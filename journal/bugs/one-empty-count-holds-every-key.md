# One empty count took away every key's share

**Found by.** An independent tester (a model).

**How it showed.** A silent feeder's `sum(readings)` was NULL. No key had a share, and no warning cleared.

**Cause.** One cell that was no number failed the count of the whole result.

**Fix.** An empty count is 0. Where the `--expected` cell is 0 or empty, that key alone has no share.

**Test.** `a_silent_feeders_empty_count_is_0_and_takes_no_other_share_away` in `crates/xorcast/tests/processes/shares.rs`.

**Cost.** None.
