# A width of `300` made buckets of 300 months

**Found by.** An independent tester (a model).

**How it showed.** `time_bucket('300', ts)` put all rows in one bucket. After [another fix](date-plus-parameter-adds-seconds.md), so did a parameter of 300
through pg8000, and `TIME + $1` was refused.

**Cause.** DataFusion reads a constant text that a function takes as an interval by Arrow's rule, which counts months. That fix had made such a parameter a text.

**Fix.** The parameter stays an interval, unless its place calls for a number. A width or step in quotes with no unit counts seconds, as in a cast.

**Test.** `Pg8000` in `tests/postgres/clients_check.py`, and a case in `tests/sql/times.test`.

**Cost.** None.
