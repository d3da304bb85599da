# A write went to a table whose name differs only in case

**Found by.** An independent tester (a model).

**How it showed.** With `readings` and `"Readings"`, a row got 204 and was in the wrong one.

**Cause.** A box took a cached table of the lower-case name without asking.

**Fix.** Each spelling is confirmed by the log, and kept in the stream's head for a restart on an island.

**Test.** `a_name_in_other_letters_still_means_its_table...` in `crates/sim/src/streams/stories/definitions.rs`, for the restart only. Two such tables can no longer be made.

**Cost.** None.
