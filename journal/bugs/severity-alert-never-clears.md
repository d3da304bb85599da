# Three ordinary shapes of alert never cleared

**Found by.** An independent tester (a model).

**How it showed.** Alerts with a graded CASE, EXCEPT or a LEFT JOIN were taken without `--when`, and kept their warnings.

**Cause.** The plan was rewritten to tell which keys had reached the test, and a key that passed looked as if it had not.

**Fix.** Every alert needs `--when`, and no plan is read.

**Test.** `schedule_set_asks_for_each_word_and_new_sql_drops_it` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** An alert gives a row for every key.
