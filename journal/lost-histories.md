# What the loss of each command does

A forced recovery and a restore both go on from an old log. Whatever would delete data or make a wrong result final must be taken back, or doubted.

| Lost command | After a forced recovery |
|---|---|
| Withdrawal, its undoing, the dismissal of a refused file, `alter`, `start-feeding`, a first receipt or write | Boxes hand it in |
| Retention, `--keep` | Boxes hand it in, and the longer time holds |
| A stream's word | No window that had begun gets a receipt, and every box is presumed to hold rows |
| A file or a receipt | Its source owes it. A restored result that read it marks the window. A schedule's final result that it had outdated [stays so](bugs/recovery-loses-late-file-unnoticed.md) |
| `dismiss`, `declare-lost`, `stop-feeding`, `write-off`, expiry | The window waits again, or `doctor` names what has been swept |
| A job or a volume | Its holders hand it in, and any witness its ID. If half of the boxes cannot, unknown IDs are refused |
| Making, changing or removing a schedule | Boxes hand in the last. If it does not fit this log, the schedule runs no new window, and `doctor` names it |
| A lookup version | Boxes hand in its digest. Results with another are provisional, and do not keep it |
| A load that no result read, a table or its drop | **Not taken back.** The operator must repeat it, and results may be final before that |

A restore has no witnesses. It doubts streams, lookup tables and unknown IDs, and starts each retention again.

## Holding expiry back instead

Expiry could wait until an operator confirms the retentions. That would also work under cluster version 1. But a day of input takes 5.6 of a box's 8 GB, so one missed line of `doctor` would fill the
disks within half a day. Cautions need no operator.

## Unknown IDs

A client that submits an ID again must get the same bytes, or a refusal. A restored grid cannot tell a new ID from a lost one, so it asks: `--new-id`. A window that began after the restore proves nothing, since a job over a
forecast reads it early. So clients of fresh windows go on unchanged only once an operator has said how far ahead jobs read.

A grid whose every disk is old does not know that it forgot, so [that case](bugs/second-output-for-an-id.md) remains.

## Tests that changed

The simulators' clients now pass `new_id` for an ID that has given them no output. The check that sends old jobs again does not, and the oracles are as they were.
Two process tests pass `--new-id`, after a restore and after a recovery with most boxes wiped.
