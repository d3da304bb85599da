# After a lost spool, a receipt that named only a correction passed for the whole

**Found by.** An independent tester (a model).

**How it showed.** A file and its receipt were lost with a spool. The collector then sent a correction and a receipt for that alone, and the final
result had 1 of 900 rows.

**Cause.** The receipt says something false, and all that contradicts it is gone. The log did not know that anything could be gone.

**Fix.** A box tells the log each source folder's time of birth, or else its inode. From cluster version 2 on, a change puts in doubt the receipts of windows that had begun and had none.
They count once an operator has run `declare-lost`, before or after, and the result names the box in `given_up_boxes`. A receipt is not doubted if its window has an unnamed file from the old folder:
to name that, the collector must have kept its list. The rule is in `input/src/lost_spool.rs`.

**Test.** `crates/input/tests/rules/lost_spools.rs`, and `a_receipt_that_may_leave_out_files_of_a_lost_spool_needs_an_operators_word` in `crates/xorcast/tests/processes/spool/unknowable.rs`.
The simulator's operator gives that word only for a box that has lost its spool.

**Cost.** One command for each lost spool, even if the collector sends its whole outbox again. Every box sees the same in both cases, so no rule can spare the one and catch the other.
`give_up_after_seconds` stands in for the command.

**Open.** A source with `@` is promised a failover without a command, so its receipts are believed: see the `known_issue_` test beside the second. So are those of a folder that is emptied in place,
or comes back with an image of its whole disk, and those sent to a restored grid.

**Rejected.** An ID in a file: a copy keeps it, and users take any file in a spool for one that waits. Doubting only receipts with few rows: that is an estimate.

**Later.** An independent tester (a model) broke the first rule twice. A stop made the log forget the folder, and a file that reached into the next window spared a receipt that did not name it.
