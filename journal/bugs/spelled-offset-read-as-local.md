# A Z in a pattern was read as local time

**Found by.** Reading.

**How it showed.** With `time_zone = 'Europe/Paris'` and `timestamp_format = '%Y-%m-%dT%H:%M:%SZ'`, 10:00Z was stored as 09:00Z. So were patterns that
end in `UTC` or `+02:00`.

**Cause.** To chrono such letters are only text to match, so the time had no offset.

**Fix.** `Z`, `UTC`, `GMT` or an offset in a pattern is the offset of its times. A minus counts only after a time whose parts it does not separate.

**Test.** `an_offset_that_a_pattern_spells_out_goes_before_the_time_zone` in `crates/table/tests/values.rs`. Without the fix it got 09:00.

**Cost.** Rows that are stored stay as they are.
