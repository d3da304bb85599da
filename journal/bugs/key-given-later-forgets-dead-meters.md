# A key that was given later forgot dead meters

**Found by.** An independent tester (a model).

**How it showed.** A feeder with 4 of its 10 meters had a share of 0.

**Cause.** The peaks had been chosen without a key, and did not say so.

**Fix.** They carry their columns, and other columns begin the examination anew.

**Test.** `other_columns_begin_the_examination_anew_and_it_knows_what_has_expired` in `crates/book/tests/state/yardsticks.rs`.

**Cost.** A share of 0 is null while that runs: 36 minutes for a year of quarter hours.
