# One stopped pusher held back later windows of two others

**Found by.** An independent tester (a model).

**How it showed.** Three boxes pushed the same line for every window. After one was stopped, no later window became final.

**Cause.** The new [rule for equal files](../equal-files.md) passed a doubt on to any new file with those bytes.

**Fix.** A push takes it over only in the same window.

**Test.** `crates/catalog/tests/state/equal_files.rs`: `a_doubt_about_one_window_holds_no_later_push_of_other_boxes`.

**Cost.** None.
