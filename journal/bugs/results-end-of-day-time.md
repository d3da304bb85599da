# A TIME of 24:00 in a CSV result could not be read back

**Found by.** An independent tester (a model).

**How it showed.** Every query of that column of `results.NAME` failed.

**Cause.** Arrow's cast from text does not know that time.

**Fix.** It is given to the cast as a count of microseconds.

**Test.** `crates/table/tests/outputs.rs`: `the_end_of_the_day_reads_back`.

**Cost.** Nothing measurable.
