# Two times of one schedule owed all that lay between

**Found by** an independent tester (a model).

**How it showed.** A query that compared today with last week was refused for a missing result between them.

**Cause.** A table of results was judged over the hull of its ranges.

**Fix.** Each range is judged by itself, from cluster version 2 on.

**Test.** `test_two_times_of_one_schedule_do_not_owe_what_lies_between` in `tests/results/history_check.py`.

**Cost.** None.
