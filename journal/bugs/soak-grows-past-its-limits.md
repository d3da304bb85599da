# The soak run fails its limits on growth

**Found by** `tools/check/run soak` on 4 x 8 boxes with s = 3, windows of 12 s, a retention of 15 windows, three faulty boxes and every event.

**How it showed.** Every answer was right: 667 results, and 180 windows with all their files. But the lowest allocated memory rose from noon to evening, as did the disk.

| Program | Windows | A box that does not vote (limit 0.1 MB) | A voter |
|---|---|---|---|
| 0.6.0 | 60 | 0.42 MB | 1.8 MB |
| b601c87a | 60 | 0.48 MB | 1.1 MB |
| a2e7d2a3 | 180 | 0.51 MB | 1.7 MB |

**Cause.** Sampled heap profiles of 6 x 8 boxes, over 96 windows of 5 s with two boxes faulty, named two. A plain run beside it rose by 0.47 MB on the median other box, by 1.19 on a voter (0.78 allowed), and by 0.35 in the snapshot (0.20 allowed).

| What | Rise, kB | Bound |
|---|---|---|
| Results that were read from volumes, with their neighbours | 141 on the median box | 24 MiB and 30 minutes, outside the budget |
| The files of expired windows, which voters remember so that one that comes again is known | About 650 on a voter. The snapshot grew by 200 bytes for each file | 131,072 for a table, of which 65,536 are unsealed |

Most of the rest was the state of windows whose jobs were behind, as the machine's load passed 1,000 that evening.

**Fix.** Such results go after 30 s without use, and the whole cache gives way when the box is short of memory.
In one more such day the median other box rose by 0.045 MB, which passes. The machine was calmer then, which will have helped too. The median voter rose by 1.19 MB again, where 0.81 was allowed, and the log's peak by 56%.

**Test.** `members_lapse_soon_and_all_gives_way_to_a_shortage` in `crates/node/src/archive/cache.rs`.

**Open.** The run allows a voter 3 kB for each result and nothing for files, and its day is too short to reach their bound. So it fails wherever a window has more than about 15 files for each result.
The limits are unchanged. `known_issue_the_files_of_an_expired_window_take_more_room_than_the_soak_allows_a_result` in `crates/input/tests/rules/room.rs` shows it.

**Run again** at fa2c05c1, on 3 x 8 boxes with two faulty, 180 windows and every event, on a machine at a load of about 100. All 494 results were right, and every window ended whole.
It failed twice: the log's peak rose from 2.20 to 2.88 MB, where 2.83 is allowed, and the median other box by 0.132 MB.

Between two snapshots, 88 results added 262 kB. Of that, 206 kB were about 1,500 expired files, or 140 bytes each. Each has three digests, which do not compress.

| Option, on paper | Why not |
|---|---|
| Keep less of each file | On 400 boxes the limit leaves about 10 bytes a file, which is less than one digest |
| Forget files sooner | One that comes again would count among `later_rows` |
| Seal a window when it expires | That leaves 11 bytes a file on a voter, and puts the rest on s + 1 disks. At s = 12 those would rise by about 0.25 MB, where 0.1 is allowed |

The other boxes' rise is not explained. Heaptrack on two boxes for ten minutes showed no caller whose floor kept rising by over 0.1 kB a window, but for replies that are kept for a while.
On one, the process's kept zstd context took 0.11 MB when it first compressed a message, after five minutes. That one step is over the limit. To make it at the start was not tried.
