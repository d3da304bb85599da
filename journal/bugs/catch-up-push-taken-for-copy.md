# A pusher that caught up was taken for a copy of another

**Found by.** An independent tester (a model).

**How it showed.** Two pushers sent the same small file for every window. One caught up newest first. The windows waited, and the other's departure then dropped rows.

**Cause.** The new [rule for equal files](../equal-files.md) judged each push by the last window that both had, which was final with both.

**Fix.** Between two pushers it judges by the window of the push.

**Test.** `crates/catalog/tests/state/equal_files.rs`: `a_pusher_may_catch_up_newest_first_with_the_same_bytes_as_another`.

**Cost.** None.
