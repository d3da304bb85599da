# An echoed row still moved the hour, and fillers were kept

**Found by.** An independent tester (a model).

**How it showed.** After one earlier gap, an echo was taken for the change. A filler at 02:00 was kept beside the reading at 03:00, and one at 03:00
in a file of its own.

**Cause.** The gap was compared with the longest step alone. A filler was known only by the rows before it.

**Fix.** Most steps must be long. At the first row that may be such a filler, the file is read to its end to see the other stamp. A 0 at 03:00 is kept
only if the file has the interval before it.

**Test.** `crates/table/tests/local_times.rs`: `an_echoed_or_swapped_row_is_not_taken_for_the_change`,
`a_zero_at_the_end_of_the_skipped_hour_is_a_filler_only_beside_the_same_intervals_reading`.

**Cost.** Such a file is read twice. A real 0 at 03:00 that begins its series in a file is dropped, as in release 0.4.0.
