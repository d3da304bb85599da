# Copies of the compressed files of 0.5.0

0.5.0 kept no digest of a compressed file's content. So the same rows, packed again, look like a new file. Version 3 doubts a file that has as many rows in its newest window as such a file.
Until an upgrade was finalized, the copy counted twice in a final result, as voters must then decide as the older release does.

| Option, weighed by argument | Against it |
|---|---|
| Tell operators to finalize first | It is no fix |
| Finalize by itself after a conversion from 0.5.0 | It misses grids that came by way of 0.6.0 |
| Doubt such copies afterwards, at finalizing | The wrong result has been served by then |
| The leader looks at the window for each delivery | 30,000 files are read for each of 30,000 files |
| **Each box asks once for a table's old files, and calls a look-alike flawed** | The older rules know no other doubt that a box can raise, so `doctor` says only "flawed". The box's log and the job's report have the reason |

A wrong guess was that the list exists wherever such files do. A conversion by 0.6.0 made none, so finalizing skipped those tables. It now reads their files.

Sealed listings are not read, since that may take three million files. A copy of those is known only by its name.
The test is in `processes/upgrade.rs`.
