# A dismissed feeder that the list lacks was never raised

**Found by.** An independent tester (a model).

**How it showed.** It drew five times its rating, with a true row. No release had this.

**Cause.** The shipped count is of whole listed meters, and a count of 0 says that a key has no readings.

**Fix.** Readings from silent or unlisted meters alone count as one meter, of one more that is due.

**Test.** `silent_meters_are_counted_by_the_list_whatever_the_others_send` in `crates/query/tests/recipes.rs`.

**Cost.** None.
