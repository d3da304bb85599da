# `schedule set` asked for no lookback if rows met by a period's name

**Found by.** An independent tester (a model).

**How it showed.** `PARTITION BY CASE WHEN hour(ts) < 7 ...`, a partition by a result's column that held the hour, and two readings at a lookup table's start and end were all set without a question. Each window then gave its own part as final.

**Cause.** What is known of a time ended at a test, at a table of results, and at a lookup table.

**Fix.** A test passes on whose times chose its value. A table of results is followed into its schedule's SQL. A lookup that is picked by time alone is a table of periods, and so are the times of any lookup that is picked by time (`query/src/sql/lookback/lookups.rs`).

**Test.** `a_column_of_results_is_judged_by_the_sql_that_made_it`, `rows_may_pick_a_lookups_row_by_time_but_not_meet_by_it`, and more keys in `rows_that_meet_by_a_unit_which_windows_share_need_a_start`.

**Cost.** Such SQL needs `--lookback`, which may be 0. A sender's integer or text that stands for an hour cannot be told from a meter's name, and the manual says so.
A reader is not judged again when the schedule that it reads gets other SQL.

**Still open.** That sender's hour, and an event's ID from a lookup that is also joined by meter, which looks like a feeder's: `known_issue_a_period_that_looks_like_a_name_or_a_distance_both_ways_passes`.

**Undone.** Asking at a lookup's time inside an aggregate, beside `now()`, or in any two differing tests refused sound SQL, such as a peak without holidays (`sound-schedules-need-a-lookback-again`). A mean before an event has the same form, and passes again. So does a partition by a table's second timestamp, since asking refused the standing check's own schedules.

**Weighed.** Asking at every join on a lookup's times, or every partition by a result's time, would refuse the manual's own `valid_from` join and a share of each minute's total.
