# Who feeds a table's spools

## The problem

A box tells of its own folders, and one that is down cannot. Version 2 guessed: it waited for silent boxes if most boxes fed the table. It also took a table's folder for a source if it was over a second older than an `@NAME` folder in it.
Both gave final results without a collector (k02-collector-installed-while-down, k18-own-collector-is-not-owed). And a source with `@` was believed whatever its receipt left out.

## Options

| Option | Outcome |
|---|---|
| Wait for every silent box in every table | Rejected. A table that only streams feed would have no final result while any box is down |
| Take only announced sources in every table | Rejected. A forgotten command would give final results without a collector, by default |
| **The table says which, and the default waits once it has any folder** | Chosen |
| Let an announced `@` source excuse the folder around it and its box's silence | Rejected. It would keep old failover set-ups as they are, but a correction alone through the new box would still be final |

## What a denial is worth

A box is found silent only some time after it has died, so one without a folder must be asked again. At first the scheduler asked just before each job, and the log kept no answer.
An independent tester (a model) showed three faults of that. A job by hand did not ask. One dead box made queries refuse all history, since nothing said that it had ever answered. And `stop-feeding` excused a box for ever.

| Option | Outcome |
|---|---|
| Ask before every job and query | Rejected. A dashboard would have the leader call 2,000 boxes for each query, and a dead box would still owe all history |
| Call no window whole without a fresh denial | Rejected. `doctor` and the scheduler would see a gap after each receipt, and old windows would get a provisional result first |
| Let a denial answer for the windows that had closed by the clock | Not enough. A backlog comes long after its close, and perhaps also through a box that died meanwhile |
| Let any change of a window end its denials | Rejected. One late row would take a final result away while any box is dead |
| **Keep each box's last denial, and have the log refuse a final job that some denial does not answer for** | Chosen. The box that was refused has the leader ask, and tries again. So every route has one rule, and a query over answered windows costs no message |

A denial answers for a window that was over, and has since had neither its first file nor a source's first receipt. One entry lists the boxes as runs of numbers, so its size goes with the number of gaps among them.
The leader also asks unprompted after such news, a hundred boxes a second at most, which is how it finds a stopped box to be back. A scheduled job now waits for one more entry, but only in a table that some box has no folder for.

Rows of a collector that is installed after its box has answered for their window are late rows, as they are if the box lives.

## Failing over

A source with `@` cannot fail over safely under `every_box` with no word at all. The table's folder around it has the same bytes as that of a second collector which has yet to deliver, and the box that it left is silent.
So the one declaration stays: `sources = 'announced'`.

Of two receipts of one collector for a window, one has all the other's files. So one that comes through another box, adds a file and leaves one out proves that the list was lost. An old receipt that is sent again adds nothing, and raises no doubt.
If the grid knew nothing of the window, a correction alone has the same bytes as a whole window. With `every_box` the dead box holds that window back, and with `announced` nothing can.

Finalizing makes a table `announced` if it has spools and version 2 did not wait for silent boxes. So no stored table begins to wait.

## Tests

`input/tests/rules/feeders.rs`, `xorcast/tests/processes/spool/unknowable.rs`, and the twin in `naive/src/model/sources.rs`.
