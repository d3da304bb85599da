# Rows that a cut-off box had answered for went unnoticed with its disk

**Found by.** An independent tester (a model), by reading.

**How it showed.** A cut-off box gave a 202 for a correction and was wiped. The window stayed final without it. So did an open window, if the box had heard no other and came back on a copy.

**Cause.** A loss held back only the windows that had no receipt yet. And only a witness could tell a copy from a crash.

**Fix.** From cluster version 2 on, a loss puts all the source's earlier receipts in doubt, until the `declare-lost` that it needs anyway. A box that starts asks the log what it is
thought to hold, so the loss shows though the source is silent. One file holds its own time of birth, which a copy of the data folder does not keep.

**Test.** `late_rows_that_a_cut_off_box_answered_are_missed_with_its_disk` in `crates/sim/src/streams/stories/disks.rs`, and `a_copy_of_the_data_folder...` in `crates/stream/src/journal.rs`.

**Cost.** After a loss, a query of earlier windows needs `--provisional` until the operator has spoken. A data folder that is moved whole to a new disk counts as a loss. The runbook carries only `streams/` over, which does not.

**Open.** An image of the whole disk keeps times of birth. If the box heard no other after it was taken, every disk and message is just as after a power cut at that moment. The `known_issue_` test beside the first shows it.

**Tried,** on paper:

| Design | Why not |
|---|---|
| A cut-off box refuses late rows | A sender repeats its batch, so one slow meter would stop all the others' live results |
| Witnesses note the windows of late rows | A box that is cut off alone has none |
| No 202 without a witness | It would close the open case, and end `ack=box` on a box whose own link is down |
| Distrust after every crash | It would too, but each power cut would need an operator |
| Witnesses keep the rows themselves | Every row would cross the air twice, which is what `ack=box` is chosen to avoid. `ack=grid` is there for rows that must outlast a disk |
