# A test for the window's end needed no lookahead

**Found by.** An independent tester (a model).

**How it showed.** With `ts = window_end()` in a FILTER, IN or OR, or with a shifted or rounded time, a register's energy was final as NULL or 0.

**Cause.** The proof listed the shapes that test ahead, and forgot what had been done to the row's time.

**Fix.** Every comparison of a time with the window asks for `--lookahead`, unless it is proved to pick earlier rows. That goes by both outcomes of a test, unless the rows that fail it count for nothing. A first try took any value that mixes a time and the window for a distance, which refused the shipped forecast. A choice or a sum is now none, so `-epoch(window_start()) + epoch(ts)` still passes. SQL that never names the window, as with `lead`, is asked only for a lookback.

**Test.** `a_test_against_the_window_needs_a_lookahead_unless_it_is_proved_to_pick_earlier_rows` in `crates/query/src/sql/local/tests.rs`.

**Cost.** More SQL needs `--lookahead 0`, such as a start that is made from `now()` or in a named zone. Stored schedules keep their reach.
