# Following `drain`'s advice made a short result final

**Found by.** An independent tester (a model).

**How it showed.** After `stop-feeding` and `drain`, a window was final with 22 of 30 rows.

**Cause.** `stop-feeding` forgot who held rows, and nobody handed them on.

**Fix.** Both commands first have the rows listed. See [handing over](../stream-hand-over.md).

**Test.** `a_stopped_source_has_all_its_rows_listed_and_stays_stopped_until_it_writes` in `crates/sim/src/streams/stories/hand_over.rs`.

**Cost.** None.
