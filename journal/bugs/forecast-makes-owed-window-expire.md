# A loaded forecast let an owed window expire

**Found by.** An independent tester (a model).

**How it showed.** With 11 days loaded ahead, acknowledged readings expired while a source still owed their window.

**Cause.** Only a table's newest 1,000 windows are kept for a source, and windows that had not begun were counted.

**Fix.** They are not.

**Test.** `windows_that_have_not_begun_push_out_none_that_is_owed` in `crates/input/tests/rules/calendar.rs`.

**Cost.** None.
