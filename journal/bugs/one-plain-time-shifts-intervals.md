# Intervals were read as offsets

**Found by.** An independent tester (a model).

**How it showed.** `10:00-10:15` moved by ten hours, below a plain time, or beside a longer interval with the same end.

**Cause.** The search stopped at the first other cell, and two starts with one end counted as proof of an offset.

**Fix.** Every cell is seen. Two with the same end must be of one meter, or one of them must be no interval that cuts the day evenly.

**Test.** `crates/table/tests/guesses.rs`: `an_interval_is_no_offset_wherever_it_stands`.

**Cost.** A look at the end of each timestamp.
