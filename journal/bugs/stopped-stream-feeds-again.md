# Held rows revived a stopped stream

**Found by.** An independent tester (a model).

**How it showed.** No window after `stop-feeding` became final.

**Cause.** The box listed its held rows up to a minute later, and a source that is heard from feeds.

**Fix.** Boxes list their rows and let go before the source is stopped. From cluster version 2 on, the log also remembers a holder that was away, whose old rows do not revive the source. See [handing over](../stream-hand-over.md).

**Test.** `a_stopped_source_has_all_its_rows_listed_and_stays_stopped_until_it_writes` in `crates/sim/src/streams/stories/hand_over.rs`.

**Cost.** `stop-feeding` waits up to 8 s for a slow box.
