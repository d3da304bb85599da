# Readings at both 02:00 and 03:00 of the spring night got one time

**Found by.** An independent tester (a model).

**How it showed.** With `interval_end_seconds`, a day whose hours were numbered 1 to 23 had two hours' load in one.

**Cause.** Either clock may stamp that interval, and nothing checked that one series had a reading under both.

**Fix.** Such a file is refused.

**Test.** `readings_by_both_clocks_of_the_spring_night_do_not_merge` in `crates/table/tests/local_times.rs`. Without the fix both rows were read.

**Cost.** Up to two more look-ups in a cache for each row, in tables with a zone and interval ends. Each file is judged by itself, so two stamps in
two files still merge.

**Tried.** With `skipped_hour = 'drop'`, dropping the row by the new clock. A tester showed that it may be the real one, beside a filler with a
constant such as a multiplier. Such a file is refused too, unless `series` names that column.
