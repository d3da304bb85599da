# A missing page went unnoticed

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 2,900 of 3,000 rows.

**Cause.** The last page's marks covered for all before.

**Fix.** Each sync names the mark before it, and how many records it has. A hole in that chain is a loss.

**Test.** `a_page_that_is_gone_or_damaged_at_its_end_is_noticed_though_a_later_one_is_sound` in `crates/sim/src/streams/stories/disks.rs`.

**Cost.** About 30 bytes in each record, which 0.6.0 skips.
