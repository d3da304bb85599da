# A new leader did not list a key that had lost its row

**Found by.** Reading the code.

**How it showed.** A key without a warning had lost its row with its readings. After an election it was no longer listed as unknown.

**Cause.** Only the old leader's memory had it.

**Fix.** If its first result may lack keys, a leader takes them from the eight results before, and from the last that lacked nothing. No warning waits for that.

**Test.** `a_new_leader_lists_a_key_that_had_lost_its_row` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** It reads up to nine outputs. A key that only other results in between had is not listed, nor one that has had no row for 1,000 results.
