# An hour's result stood beside a quarter of an hour's readings

**Found by** an independent tester (a model).

**How it showed.** `--window` read all of `results.hourly`, and one window of the other tables, as final. So did a range that ended inside the hour.

**Cause.** The check of window lengths left tables of results out, and looked only at the start of a range.

**Fix.** It takes both kinds of table, and both ends.

**Test.** `test_a_table_with_other_windows_is_not_read_in_part` in `tests/results/history_check.py`.

**Cost.** Such a request is refused, with advice.
