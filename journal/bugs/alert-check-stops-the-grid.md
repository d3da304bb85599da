# Checking an alert stopped the grid

**Found by.** An independent tester (a model).

**How it showed.** After one `schedule set --alert` with 1.5 KB of SQL, no box answered for minutes.

**Cause.** The rewritten plan was far larger than the one that had been tried in the sandbox.

**Fix.** Nothing is rewritten. Such an alert is refused until it has `--when`.

**Test.** `schedule_set_asks_for_each_word_and_new_sql_drops_it` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** None.
