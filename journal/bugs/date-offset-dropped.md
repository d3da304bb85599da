# An offset on the date was dropped under `timestamp_columns`

**Found by.** An independent tester (a model), by reading.

**How it showed.** The date `2027-01-05T00:00+01:00` beside the time `10:00` gave 10:00 UTC.

**Cause.** Only the day was kept of the date.

**Fix.** Such a row is refused, unless the time has an offset or the table has a zone.

**Test.** `crates/table/tests/local_times.rs`: `an_offset_on_the_date_is_not_dropped`.

**Cost.** None.
