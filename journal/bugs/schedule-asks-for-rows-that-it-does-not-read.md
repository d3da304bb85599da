# Three more schedules asked for rows that they did not read

**Found by** an independent tester (a model).

**How it showed.** Final results were short: the energy since a session's stored start, `ts <= window_end()`, and `lag` below a test for the last hour.

**Cause.** Only a table's time column counted as a time. An edge's latest value was not followed, and its end passed for read. Any lookback was taken to be enough for `lag`.

**Fix.** `schedule set` asks for `--lookback` in each case. Another column of times is not taken to lie in its row's window.

**Test.** `rows_that_are_not_shown_to_be_read_make_it_unclear`, which failed. An older test had let that `lag` pass, and its query is now in this one.

**Cost.** A join on a lookup table's times stays unasked if the SQL names no edge, since that is how tariffs are looked up. It reads only its window.
