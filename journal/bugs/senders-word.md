# Four mistakes of a sender give a wrong final result (open)

**Found by.** Known limits K19 to K22.

**Cause.** In each, a sound sender sends just the same, and the manual promises it that very result.

| Mistake | The sound twin | What the grid does know |
|---|---|---|
| Without a key, two different files share some rows | Two meters have an equal reading, and the table does not name meters | [A whole copy](same-rows-in-other-bytes-count-twice.md) in any order or format is in doubt |
| A CSV is cut before its receipt is made | A shorter file, perhaps without a last line end | A last line with too few cells, an open quote or a cell that looks cut is refused |
| A correction has no higher version | The first file comes late, or again through another box, after its correction | `conflicting_rows` and `doctor` name it |
| One of two collectors in a folder vouches for both | One collector sends a correction with a second receipt | Any file of the other that has come holds the window back, and a later one corrects it |

**Fix.** None for these. Letting arrival decide would let a resent file undo a correction, and change the answers that 0.6.0's manual defines.
Waiting for a second receipt, once a window has had two, would hold back every collector that has ever sent a correction.

**Test.** The four `known_issue_` tests in `spool::senders_word` of the process tests.

**Cost.** A key, compression, a version column and a folder for each collector avoid them.
