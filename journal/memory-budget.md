# Dividing a box's memory

A box must stay under 512 MiB resident. The main job does, but it compresses well. So the budget was tried on input that
does not: a total sort of 34 million random 100-byte records on four boxes of four threads, at r=3 and 1,000 Mbit/s. Each
box maps 2 GB. One is paused for 20 s once the shuffle has begun. The figure is the largest `VmHWM` of one run, on a
shared machine. The output's digest matched an independent sort every time.

| Change | MiB |
|---|---|
| None: a job keeps 200 MiB in memory | 622 |
| The index of spilled map output has at most 1,024 pages | 566 |
| **That, and a job keeps 112 MiB** | **474** |

The index had a page for each of 16,384 tokens in each 4 MB map, and stayed in memory when its records did not. The
guess was that it explained the whole excess, and it explained half. The map now stays level at 330 MiB of heap with 200
kept. The peak comes in the shuffle, whose streams, packets and results are bounded by size and number but are not
charged to the budget. The program's own pages are 70 MiB.

Shorter runs, cancelled 13 s into the shuffle, tried other ways at 200 MiB:

| Setting | MiB |
|---|---|
| As it is | 575 |
| Two threads | 551 |
| glibc's mmap threshold fixed at 1 MiB | 519 |

Neither is enough, so the share was cut. The main job's map output takes 3 bytes for each row and holder, which comes to
about 85 MiB for a box of a busy segment at r=5. That still fits.

Small map outputs keep their whole index, because the main job looks up mostly empty ranges, and a long page would turn
each into a read. Spilled input in very many small batches can therefore still have an index of up to a seventh of its
size.

## The estimate was wrong

At 112 MiB the main job did spill. On the quarter grid with faults, the busiest box wrote 172 MB a window at the median and
341 MB at worst, against 105 and 163 MB at 200 MiB. So the largest task was cut from 8 to 5 MiB, which shrinks what the
shuffle holds outside the budget, and **a job keeps 144 MiB**. The same figures are then 139 and 201 MB.
The sort above, run again with these settings, peaked at 432 MiB.

Those spills turned out to come from [the job before](idle-air.md#flash-that-was-written-for-nothing), and map output has
since shrunk by 9%. A web log's queries then peaked at 516 MiB on boxes with four threads, so **a job keeps 128 MiB**.
With [standing jobs](standing-jobs.md) that became 160 MiB, which their caches share. The trimming below now begins at 84%.

## Large files

With ten times a segment's data, one box of two threads peaked at 637 MiB, and no later job raised that. Each thread sorted
a file of its own, and the chunks of four files waited for the air, on top of what arrived from other boxes. Now **a box parses
one file at a time**, and starts the next when the last object of this one is on its way. With five minutes of that data
handed to 25 boxes at once, the largest peak fell from 496 to 245 MiB, and the ingest took 70 s against 72 (one run each).
The whole benchmark then peaked at 458 MiB. The price is that a spooled file waits for a large one that is being ingested by hand on the same box.

Such files also compressed worse, until [their sorts were merged](column-codec.md#files-of-many-sorts).

## Queries over a web log

The 128 MiB had not been checked. So 45 queries were run, one after another, over 16 million log rows with Zipf users and
URLs, dealt 55:30:14:1 over four boxes of four threads at r=2. Seven passed 512 MiB, and `ntile` with no key reached 1,208.
The machine's load was 30 to 600, so seconds are rough. Every figure is one run.

heaptrack showed 310 to 360 MB in use where 500 were resident. So there were two problems.

**What was in use.**

| Holder | Change |
|---|---|
| Each reduce sorted 64 MiB of its result, outside its share | 8 MiB. It costs bytes where a result has few distinct rows: 30 million pairs of feeder and kW took 28 MB of airtime to store, against 12 |
| A map's 4 MiB of chunks inflate sixfold if they are text, and more if they are flat rows | It opens 5 MiB at a time |
| `ntile`, `percent_rank`, `cume_dist`, ordered aggregates, heavy join keys | [Other plans](stages.md#work-that-did-not-spill-or-spread) |

**What was free, and resident.** Peak MiB and seconds, with the settings side by side:

| glibc | Latest row of each user | Self-join | Totals by URL |
|---|---|---|---|
| One heap (73909a6), before the changes above | 504, 13 s | 540, 9 s | 473, 13 s |
| The same, with blocks over 256 KiB mapped singly | 426, 14 s | 453, 13 s | 380, 19 s |
| One heap, trimmed above 70% of the budget | 365, 14 s | 379, 7 s | 356, 23 s |
| A heap for each thread, trimmed | 387, 8 s | 412, 3 s | 460, 6 s |
| **That, with blocks over 4 MiB mapped singly** (9ba8c85) | **381, 10 s** | **361, 4 s** | **387, 4 s** |

The surprise was the one heap. It had been chosen for memory, on the main job, which allocates little. In a filter over
text, three fifths of the profile were its lock and its bins. Trimming does what it was there for. A box with one thread
still has one heap, since it has nobody to wait for. Nothing is trimmed below 70%. The main job on 12 boxes of two threads
took 6.1 CPU-seconds against 6.4, and 173 MiB against 140 (medians of three).

All 45 queries then agreed with DuckDB, and peaked at 482 MiB. That one is a semi-join on 24 keys, which takes 58 s
against DuckDB's 3 of CPU: its right side is filtered to a few rows, but the planner knows only its table's size and shuffles both.
Ingesting a minute of 150,000 meters peaks at 246 MiB, against 140. It has not been tried beside the heaviest queries.

## One budget

With standing jobs, one box reached 594 MiB when all 12 faults fell on its segment, and 621 with copies in memory. Scratch, three standing caches and the copies each had a
limit, and the parser, the link and rebuilt chunks had none that the others knew of. At 95% a box could only drop its copies, and with all copies on flash it could do nothing.

**The 594 was not reproduced.** Two segments, one as heavy as the full grid's busiest and with all 12 faults, peaked at 396 MiB even when the job ran whole. So the fix
is for the kind. A heap profile of that run (jemalloc's, sampled) gave this for the fullest box, in MiB:

| Map output, mostly caches | Parsing one file | A wave's streams | Messages on their way in | All else | The program's pages |
|---|---|---|---|---|---|
| 108, and up to 173 later | 84 | 20 | 17 | 38 | About 90, outside the heap |

| Way | Verdict |
|---|---|
| Charge every buffer to the budget | Not built. It needs a reservation in the parser, the link, the log and DataFusion, and would still miss what the allocator keeps. That was 70 to 150 MiB at each trim |
| One limit for blobs and copies together | Not built. A sort could then keep all of it, beside its reduce and its waves, and a kept blob cannot be evicted |
| **The resident size is the budget, and caches register with it** | Chosen, as a kernel treats its page cache. Whatever takes the memory, the caches give way in one order |

A reservation that does not fit now evicts map output and overheard files first. Before, only a one-off job did, and it evicted them all.

Endless trimming came from a box that sat just under the mark: it trimmed at every 3% of growth. Now there are two marks, and caches shrink to the lower. A trim
also unmaps the program's read-only pages, most of which served only the start or lay beside one that did. That frees nothing for the machine until the kernel wants it, but those pages no longer
count against the caches.

| Standing clock at the busiest segment's load, copies in memory | Windows | Largest box, MiB | Trims, all boxes | Left after a trim |
|---|---|---|---|---|
| Marks of 87% and 78%, 160 MiB of scratch, 12 faults on the segment | 3 | 455 | 12, of which 2 dropped idle copies | 306 to 419 |
| Marks of 90% and 84%, 192 MiB of scratch, the program's pages too, 2 faults | 4 | 461 | 1 | 289 |
| That with 12 faults on the segment, and four threads a box | 2 | 465 | Over 40 | 266 to 352 |
| One thread and 2 faults, with 2.4 times the rows | 1 | 472 | 237 | Up to 402 |
| One thread and 2 faults, with a limit of 352 MiB | 2 | 328 | 53 | Up to 246 |

A trim took 10 to 35 ms with one thread. With 200 threads on 8 cores it took 20 to 300 ms, and once 1.7 s. At 352 MiB the limit held, and the price was time and
writes: 2.8 and 11 s, and up to 157 MB. A job that rebuilt 1.4 GB from shards peaked at 376 MiB.

With copies in memory, the close then took 2.13 s against 2.00 (medians of nine), and a tenth more CPU. The likely cause is a trim shortly before it, after which the parser and the reduce
fault their pages in again. So the program's pages now go first, and the heap is trimmed only if that is not enough. What that gains was not measured by itself.

Reading `/proc/self/status` a hundred times a second was a twentieth of a full segment's CPU at the close, trims included. The watcher now keeps `statm` open.

**Not measured:** a voter with a day's state, which is 104 MB, on the busiest segment. By the last column it should still fit, without much room. Its caches would yield.
