# An added DOUBLE made whole readings pass for fillers

**Found by.** An independent tester (a model).

**How it showed.** Four readings of the skipped hour were dropped.

**Cause.** With any fraction in the table, every integer was taken for an ID.

**Fix.** Optional columns, as added ones are, change nothing about the others.

**Test.** `crates/table/tests/guesses.rs`: `a_whole_number_stays_a_reading_beside_a_fraction`.

**Cost.** None.

**Tried.** Letting the key tell a series. A whole-number feeder outside the key then passed for a reading, and sound files were refused.
