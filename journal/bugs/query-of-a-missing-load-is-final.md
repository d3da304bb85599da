# A query gave a final 0 for a window whose load was missing

**Found by.** An independent tester (a model).

**How it showed.** A schedule waited for the window, while `/v1/sql` answered 0 and not provisional.

**Cause.** Whoever asks vouched for every closed window of a table without receipts.

**Fix.** A gap between loads, or a withdrawn load's window, marks the answer as provisional, with a notice that names it. A withdrawn load still ends a gap (`withdrawal-makes-a-gap-final-to-queries`).

**Test.** `test_an_answer_is_provisional_while_a_load_is_missing` in `tests/results/history_check.py`.

**Cost.** Times before the first load and after the last are still merely empty, and whoever runs `submit` still vouches.

**Weighed.** Refusing the query would stop dashboards over any history that has a gap, which 0.6.0 answered.
