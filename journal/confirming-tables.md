# Confirming tables after a lost history

## The problem

A restore or a forced recovery goes on from a log that lacks its last entries. Each release had boxes keep one more kind of word and hand it in, and
each time something else was missing. Four wrong results were known in 0.7.0, each with a test:

| Lost | What the grid then did |
|---|---|
| A `schedule set` after the backup | Gave final results by the old SQL |
| A late file | Called a job by hand current again |
| A drop, and the table made again | Answered from the old table, as final |
| Files from before an `ALTER` of options | Read them by the new options |

No hand-in can help a restore, whose old boxes are gone.

## The rule

Every table is *unconfirmed* from the loss until `confirm`. So is a table that the log lacks, once a job that read it comes back. A job over such a table, or over results
made from it, is provisional, and its window takes the schedule's query anew afterwards. Earlier jobs say `outdated`. The code is `book/src/unconfirmed.rs`.

| Option | Outcome |
|---|---|
| Hand in drops, and the jobs by hand that are outdated | Two more kinds of word, and nothing for a restore |
| Stop all jobs until the word | Forecasts would stop when they are most needed |
| Delete the hand-ins, now that an operator is asked | Boxes know of lost withdrawals and late files, and the operator may not. Most will type `--all` at once. So all were kept, and their tests now confirm first. Only the restore's doubt of lookup versions is left to cluster version 2 |
| Tell the feed that each earlier result is outdated, and then current | Five years of quarter hours are 175,000 results, each of which every follower would mark twice. Only jobs say it |
| Let a load confirm a lookup table, as it did | A timer may load it, by a definition that is out of date |
| Hold every spool until the word | Always right, but most grids are fed by spools, so forecasts would stop |
| Hold a spool once its table is known to have had two definitions | Chosen. That shows by a handed-in or repeated `ALTER`, or by a schedule that was set on a later table |

The last leaves one case: after a restore, files are taken by the old options before the operator repeats the `ALTER`. The same log is right if those files were the old ones. So `--all` is
refused for that table, with the windows that got files, and it must be confirmed by name.

## Wrong guesses

- A window that ran while its readings were unconfirmed at first took every lookup table anew. That moved it to a later topology, though the lookup table had been confirmed. It now keeps those versions.
- A window that ran again for `--effective-from` while unconfirmed was taken to have no query of its own, and got the present SQL at the word. An independent tester (a model) found that.
- The first version doubted a table whenever a job came back with another table's ID. A box that returned a week late would have undone the word on a table that had been made again since.

## Tests

`schedule/src/history/lost_changes_tests/unconfirmed.rs`, and `after_a_forced_recovery_nothing_is_final_or_current_...` in `xorcast/tests/processes/founding.rs`.
