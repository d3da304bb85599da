# `latest.NAME` ignored the named window

**Found by.** An independent tester (a model).

**How it showed.** It gave a later window's rows.

**Cause.** Windows do not choose for that table.

**Fix.** A query of only such tables is refused if it leaves their window out.

**Test.** `test_the_latest_result_does_not_stand_in_for_a_named_window` in `tests/results/history_check.py`.

**Cost.** None.
