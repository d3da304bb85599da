# A revoked box that held a stream's rows could not be given up

**Found by.** An independent tester (a model).

**How it showed.** Later windows waited for it, and the `stop-feeding` that `revoke` printed said that there is no such box.

**Cause.** A box that has left the grid is found among those through which sources were last heard. The stream had moved on to another.

**Fix.** The boxes that hold rows are among them too. And `revoke` no longer speaks only of a box that did feed, since a silent one is counted on.

**Test.** `a_box_that_holds_rows_can_be_named_after_its_source_has_moved_on` in `crates/input/tests/rules/streams.rs`.

**Cost.** None.
