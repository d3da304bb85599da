# An added DOUBLE made whole readings pass for fillers

**Found by.** An independent tester (a model).

**How it showed.** Four readings of the skipped hour were dropped.

**Cause.** With any fraction in the table, every integer was taken for an ID.

**Fix.** The key tells a series. Without one, optional columns change nothing.

**Test.** `crates/table/tests/guesses.rs`: `a_whole_number_stays_a_reading_beside_a_fraction`.

**Cost.** None.
