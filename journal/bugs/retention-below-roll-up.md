# A table's retention could be set below what a roll-up reads

**Found by.** Reading.

**How it showed.** It was not seen on a cluster.

**Cause.** Only `schedule set` compared the two.

**Fix.** `table retention` does too.

**Test.** `crates/xorcast/tests/processes/spool/roll_ups.rs`: `a_table_keeps_its_input_for_as_long_as_a_roll_up_reads_it`.

**Cost.** Nothing measurable.
