# A receipt that names only a correction passes for the whole

**Found by.** An independent tester (a model).

**How it showed.** A file and its receipt were lost with a spool. The collector then sent a correction and a receipt for that alone, and the final
result had 1 of 900 rows.

**Cause.** The receipt says something false, and all that contradicts it is gone.

**Fix.** None: it is **open**. The grid sees a box with a new spool, one file, and a receipt that names it. It sees exactly the same if the window
truly had that one file and the collector sends it again after the loss, and that must become final. The manual now asks for the whole receipt again,
and no longer speaks of a further one for the correction. The example collector always names all files.

**Test.** `known_issue_a_receipt_that_leaves_out_lost_files_makes_a_short_result_final_until_they_come` in
`crates/xorcast/tests/processes/spool/unknowable.rs` asserts that the short result is
still final, and that it is put right when the lost file comes.

**Why no box can tell.** Take two runs. In one, the lost spool held a file and its receipt. In the other it was empty, and the "correction" is the
window's only file. The box was down while they differed, and the disk on which they did is gone. So every box reads the same bytes in both, and must
decide alike. The second must be final, or one wiped box would hold back a window that is whole. Each case in which something is left is closed: a
first file that was listed counts as unnamed, a first receipt that was taken still waits for its file, and a file still in the folder holds the
further receipt back.

**Cost.** Nothing.

**Tried,** on paper only. Distrusting receipts for windows that began before the spool did. After every re-imaging an operator would have to vouch for windows that
are whole, with no more knowledge than the box has. A collector that follows the manual, and sends its outbox again, would lose its unaided finals, which
`spool::losses` and the example collector's check demand. A source with `@` that fails over has the same hole, and must need no command.
Distrusting such a receipt only if it has far fewer rows than the source's last would spare most of those. That is an estimate, and was not built.
