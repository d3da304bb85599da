# A register was refused if two meters began in the repeated hour

**Found by.** An independent tester (a model).

**How it showed.** Meters 1001 and 1002, both valid from 01:00 on that night, were one series that has a time twice.

**Cause.** An integer that occurs once was taken for a count of rows, and in a register every ID occurs once.

**Fix.** In a lookup table, every integer tells rows apart, unless `series` is declared.

**Test.** `crates/table/tests/local_times.rs`: `a_lookup_table_does_not_merge_the_passes`.

**Cost.** Nothing measurable.
