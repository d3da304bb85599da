# A table's drop made the journal seem full

**Found by.** An independent tester (a model).

**How it showed.** The box refused every write with `ack=box`.

**Cause.** A page's bytes were taken off twice, and the count wrapped.

**Fix.** The journal counts by page.

**Test.** `a_page_that_is_removed_twice_leaves_room` in `crates/stream/src/journal.rs`.

**Cost.** None.
