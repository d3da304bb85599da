# A missing hourly rating below the alert cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** A join that was refused in an alert was taken one schedule below it.

**Cause.** Only the alert's own plan was searched for joins that drop some of a key's rows.

**Fix.** [The stated rule](../stated-all-clear.md) needs the author's word for each lookup table, anywhere in the chain.

**Test.** `schedule_set_asks_for_each_word_and_new_sql_drops_it` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** The alert needs `--handles-gaps`, and the grid cannot check that word.
