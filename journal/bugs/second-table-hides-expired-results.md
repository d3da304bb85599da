# A second table hid expired results

**Found by.** An independent tester (a model).

**How it showed.** 4,000 for 16,000, as final.

**Cause.** All tables of results had one range. Without a start it asks only for what is kept.

**Fix.** Each use that has a start is also judged by itself.

**Test.** `test_a_table_without_a_start_hides_no_expired_results` in `tests/results/history_check.py`.

**Cost.** None.
