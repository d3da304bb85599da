# A lookback hid what a window lacked

**Found by.** An independent tester (a model).

**How it showed.** An hour with half of its readings had a share of 0.

**Cause.** The share compared the rows of the whole lookback.

**Fix.** It compares the rows behind each job's own window, and is unknown where those can no longer be told apart.

**Test.** `crates/book/tests/state/yardsticks.rs`: `a_lookback_does_not_hide_what_a_window_lacks`.

**Cost.** A job with a lookback over readings has no overall share once they have changed or expired.
