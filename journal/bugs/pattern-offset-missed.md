# An offset in a pattern was missed after other fixed text

**Found by.** An independent tester (a model).

**How it showed.** `%H:%M:00+02:00` was read in the table's zone, `GMT +0200` as UTC, and `%S-000` as an offset.

**Cause.** Each piece of fixed text was judged alone and whole.

**Fix.** All the text between two fields is searched, and a signed offset goes before a name.

**Test.** `crates/table/tests/values.rs`: `an_offset_that_a_pattern_spells_out_goes_before_the_time_zone`, with six more cases. The first was an hour
off without the fix.

**Cost.** Nothing measurable.
