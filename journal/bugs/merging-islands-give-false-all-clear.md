# Merging islands gave a false all-clear

**Found by.** An independent tester (a model).

**How it showed.** The first box ended the other island's warning by its own history, which lacked those feeders.

**Cause.** An island's own earlier result stood for any.

**Fix.** It is stored with the segments that it was made from. If the island has more now, each key is judged by its share in it.

**Test.** `crates/warn/tests/clearing.rs` has the rule. No test of the project merges two islands.

**Cost.** One more field in a page of the history.
