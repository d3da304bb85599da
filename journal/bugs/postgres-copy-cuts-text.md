# A timestamp column dropped a text's offset

**Found by** an independent tester (a model).

**How it showed.** Two instants became one in a follower's copy.

**Cause.** Text was not checked against columns of times or intervals.

**Fix.** It must mean the same in the widest type of that kind.

**Test.** `test_a_column_of_times_does_not_drop_a_texts_offset` in `tests/results/history_check.py`.

**Cost.** None.
