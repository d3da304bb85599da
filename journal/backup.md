# Backup and restore

## The problem

A grid holds years of results, and nothing outlasted the grid itself. Copies of all data folders are no backup: they take a stop of every box, hold each byte 3 to 13 times,
and fit only the same boxes again. Put back beside newer disks, they are the [old disks](../docs/internals/catalog.md#where-this-ends) that the log guards against.

## What is copied

| Option | For | Against |
|---|---|---|
| Export rows and results, and replay them through the API | It needs no new rule | The API cannot make a job's ID, pin or audit entry, and every result would look outdated |
| The log's snapshot and the packs | It is exact | 3.2 times the bytes, and only for a grid of the same shape |
| **The state at one position, and each object's chunks under its digest** | Objects never change, so one state makes the whole consistent, and a second backup adds only what is new | A restore must rewrite every box's number and every placement in the state |

The rewriting is in `input/src/transplant.rs` and `book/src/transplant.rs`. No digest covers a box or a place, so each result is as current afterwards as it was before.
A new stored field that names a box or an object needs a line there.

## Who does the work

The operator's program does, and the grid holds nothing for it. A pin on expiry would outlive a backup that crashed. Instead, a backup that finds an object gone
takes a later state, and copies the difference. The point is written after its objects, and `latest` after the point, so a cut backup is no backup.

A restore checks every digest before it sends anything. It stores the objects, rewrites the state on the operator's machine, and hands that to the log in pieces that change nothing.
One last entry swaps the state. Sweeps pause meanwhile, since no object is listed until then.

## IDs and windows after the backup

The old grid may have committed `s@W.2` after the backup, and a follower may have it. Counting on from the backup would give that ID other bytes.
Skipping a fixed number of revisions fails when one backup is restored twice. So revisions go on from the Unix time of the restore. IDs that clients chose cannot be protected, and the promises say so.

Without input, every window that had a file is expired. The rules already keep such a window's result, and refuse to replace it by a straggler's, so that needed no new one.
One rule is new: a window between the backup and the restore gets no empty result after `declare-lost`, since that would replace a real one in a follower's copy.

## Speed

`tools/backup_bench.py` took these on real processes, on a busy machine and with little optimization, once each. The links are thin, so that they are the limit.
With `--segments 4 --nodes-per-segment 10 -s 3 --mbps 10 --rows 10000` there are 600 objects of 23.6 MB in all.

| | On the air | The floor | One batch at a time | A batch on each segment |
|---|---|---|---|---|
| Backup | 12.4 MB | 2.5 s | 12.1 s | 3.4 s |
| Restore | 25.6 MB | 5.1 s | 27.3 s | 6.7 s |

The first version moved 4 MiB at a time, in the catalog's order. That order is by box, so one segment worked and the others idled, and the gap would have grown with the grid.
It also fetched the grid's status for each batch, to find the leader. A second backup moves no object, and took 0.6 s.

With 72,000 tiny files on 8 x 3 boxes, each command took about 0.3 ms of the operator's CPU for a file. So a day of 400 boxes, which is 576,000 files, would take 3 minutes of it, and the air stays the limit.
That size has not been run. A restore has all files' listings in memory at once.

An object crosses its segment to the box that is asked, but for what that box has. On real boxes it crosses again on its way out, which the emulator does not count.
Reading each chunk from its holder would save the first crossing. It was not built, as the operator's program would have to decode shards.
