# Damage at the end of a page went unnoticed

**Found by.** An independent tester (a model).

**How it showed.** One flipped bit lost 100 rows of a final window.

**Cause.** It passed for a torn end, and a later page covered for its marks.

**Fix.** Each sync names the mark before it, and how many records it has. A hole in that chain is a loss.

**Test.** `a_page_that_is_gone_or_damaged_at_its_end_is_noticed_though_a_later_one_is_sound` in `crates/sim/src/streams/stories/disks.rs`.

**Cost.** None.
