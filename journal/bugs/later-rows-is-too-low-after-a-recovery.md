# After a recovery, a result that lacked later rows said that it lacked none

**Found by.** An independent tester (a model).

**How it showed.** A recovery lost 100 rows that a result had read. Five late rows came, and the result had `later_rows` 0.

**Cause.** The count is the window's rows now, less those that it had at the pin. Lost rows cancelled new ones.

**Fix.** The count is null once a file has come for a result that did not match the log when it came back, and for a result whose late input was lost. The naive model now checks the count of restored jobs too, which it used to skip.

**Test.** `later_rows_are_not_counted_against_rows_that_a_recovery_lost` in `crates/book/tests/state/recovery.rs`.

**Cost.** `later_rows` can be null, and `Xorcast-Later-Rows` can be `unknown`.

**Tried.** First the count was null wherever the window had a note of a lost pin. A test of roll-ups showed that this also hid counts that were right. Counting the rows that were listed after the pin would take lost files that come again for new ones.
