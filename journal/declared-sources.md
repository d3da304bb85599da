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
| Have each window need a fresh denial in the log | Not built. Every window would wait for a further entry, and old ones would get a provisional result first |
| **Ask the boxes without a folder just before a scheduled job is submitted** | Chosen. It costs one round trip, and nothing if every box has a folder, as in the benchmarks |

The last is needed because a box is found silent only some time after it has died. A job by hand still goes by that finding alone.

Of two receipts of one collector for a window, one has all the other's files. So one that comes through another box, adds a file and leaves one out proves that the list was lost. An old receipt that is sent again adds nothing, and raises no doubt.
If the grid knew nothing of the window, a correction alone has the same bytes as a whole window. With `every_box` the dead box holds that window back, and with `announced` nothing can.

Finalizing makes a table `announced` if it has spools and version 2 did not wait for silent boxes. So no stored table begins to wait.

## Tests

`input/tests/rules/feeders.rs`, `xorcast/tests/processes/spool/unknowable.rs`, and the twin in `naive/src/model/sources.rs`.
