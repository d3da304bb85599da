# A schedule that joined by the hour read only its quarter

**Found by** an independent tester (a model).

**How it showed.** Readings beside their hour's total, by a join or `PARTITION BY`, were final with a quarter of the total.

**Cause.** Two times that were computed alike were taken to meet within a window, whatever had been done to them. Only the table's time column was followed.

**Fix.** Each value says where the rows are that share it. That is "in other windows" unless every step is known to keep windows apart. `schedule set` then asks for
`--lookback`, unless the table has a start, or another key ties the rows to one window. All timestamp and date columns are followed.

**Test.** `rows_that_meet_by_a_unit_which_windows_share_need_a_start`, which failed, and its twin for sound SQL.

**Cost.** A short unit that is not understood, such as `strftime(ts, '%H:%M')`, needs `--lookback 0`. A stored column that already holds the hour passes for a plain time.

**Weighed.** Reading the unit unasked: no job reads later rows, so the hour's first three totals would still be short. Refusing `GROUP BY` too: each window's part is a sound answer.

**Attempt that failed.** Any timestamp among the keys was taken to tie rows to a window. A tester showed that a meter's date of installation then hid the hour.
