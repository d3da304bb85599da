# On an island, one mark or one wrong date kept a collector's later rows from live results

**Found by.** An independent tester (a model).

**How it showed.** After the collector's restart, or one reading of the year 2000 on a box that had restarted, the island's figures stood still, and 80 files waited.

**Cause.** The box takes files in order. The mark of a loss had to reach the log first, and an implausible time can be refused only by the agreed clock.

**Fix.** Both stay in the folder, and later rows pass them. A listing that gets to the log before such a mark tells of the loss itself, so it vouches for nothing. The good rows beside a doubtful time are taken at once, and their file is taken again when the box has the time. The key makes them count once.

**Test.** The two tests `on_an_island_a_collectors_rows_pass_...` in `crates/sim/src/streams/stories/waiting.rs`.

**Cost.** Each listing of rows that the box has answered for looks into the source's folders.
