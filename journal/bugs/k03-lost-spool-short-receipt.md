# A receipt that names only a correction passes for the whole

**Found by.** An independent tester (a model).

**How it showed.** A file and its receipt were lost with a spool. The collector then sent a correction and a receipt for that alone, and the final
result had 1 of 900 rows.

**Cause.** The receipt says something false, and all that contradicts it is gone.

**Fix.** None is possible in the grid. It sees a box with a new spool, one file, and a receipt that names it. It sees exactly the same if the window
truly had that one file and the collector sends it again after the loss, and that must become final. The manual now asks for the whole receipt again,
and no longer speaks of a further one for the correction. The example collector always names all files.

**Test.** None.

**Cost.** Nothing.

**Tried.** Distrusting receipts for windows that began before the spool did. After every re-imaging an operator would have to vouch for windows that
are whole, with no more knowledge than the box has.
