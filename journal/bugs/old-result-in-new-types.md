# A follower got old results in the types of a table that was made again

**Found by** an independent tester (a model).

**How it showed.** An integer came as text, and `007` would have come as 7.

**Cause.** A CSV result has no types, so its SQL was planned again, on the present tables.

**Fix.** It is planned on the tables that it read. A schedule remembers the definitions of those that are dropped, from cluster version 2 on. Where none is known, a column gets the schedule's present type only if that spells every value as the result does.

**Test.** `test_a_result_keeps_its_types_when_its_table_is_made_again` in `tests/results/history_check.py`.

**Cost.** Up to 256 KiB of the log's state for each schedule.
