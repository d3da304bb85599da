# A roll-up said that it lacked no rows

**Found by.** An independent tester (a model).

**How it showed.** 300 late rows were acknowledged, and the final roll-up over their window had `later_rows` 0.

**Cause.** The count was 0 for any table of results.

**Fix.** It is the sum over the results that the job read, down to the readings.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_roll_up_says_how_many_later_rows_it_lacks`.

**Cost.** Reading such a job goes through an index of its results, and unpacks those that may have changed.
