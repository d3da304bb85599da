# A NATURAL JOIN of results lost its rows

**Found by.** An independent tester (a model).

**How it showed.** It was empty after the upgrade to 0.6.0.

**Cause.** It also compared `missing_share`, which was NULL.

**Fix.** It leaves that column out.

**Test.** `test_a_natural_join_does_not_compare_missing_shares` in `tests/results/history_check.py`.

**Cost.** None.
