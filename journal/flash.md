# Fewer writes to flash

**Chosen:** the r copies stay in memory, with shards and one whole copy on flash. That [lost on the full grid](#on-the-full-grid) at first, and became the
default [once copies could spill](#making-it-the-default). A file's late rows share one object and [one listing](#listing-them-once), and a revision
[stores only what changed](#revisions). [docs/storage.md](../docs/internals/storage.md) has today's rules.

Unless a section says otherwise, every figure is from one segment of 25 boxes at 200 Mbit/s with s=12, r=5 and k=10, with the answer checked. The machine's load was
200 to 600 on 32 cores, so bytes mean something and seconds little. Each is one run unless it gives a range.

## Copies

The busiest box wrote 11.4 GB a day. Its segment has 390 MB a window, which is 1.5 GB a box and day for each time that the input is
written. The floor is the shards alone. Headers, part-filled blocks and the log come on top of these:

| On flash | Times the input, k=10 | Calculated, GB a day | Measured | Airtime of a job after a power cut: floor | Measured |
|---|---|---|---|---|---|
| All five copies | 7.0 | 10.5 | 11.1 | 4.3 s | 6.0 s |
| **One copy** | 3.4 | 5.1 | 5.7 | 16 s | 24 and 35 s |
| None | 2.5 | 3.7 | 4.2 | 31 s | 43 and 51 s |
| Two copies, not built | 4.3 | 6.4 | | | |

A fresh window's job took 4.3 s of airtime with its copies in memory, and the largest box had 361 MiB. It had 391 with three faults a run, and 436 on the standing
clock, with a backlog. One copy is the most that
keeps under 6 GB. None saves a quarter more, and makes an old window cross the air twice. All three are the setting `flash_copies`.

The old windows miss their floors. With one holder, every box that lags has its batches rebuilt from shards, and on this machine many
lagged: 100 and 380 MB of rebuilding in the two runs. A power cut causes no repair, since no pack changes. Its price is that the open
window's job runs at that speed.

### On the full grid

The standing clock with 12 faults, on two sets of 16 machines at once, with the same faults:

| `flash_copies` | Close to result, window by window | Largest box | The busiest box's writes |
|---|---|---|---|
| `all` | 3.3, 3.15, 3.0, 3.2, 3.0, 3.1, 3.3, 3.5 s | 387 MiB in the first three | 121 MB a window, 11.6 GB a day |
| `one` | 3.1, 3.0, 3.4, **61.5**, 3.3, 4.3, 3.5, 3.4 s | **621 MiB** | 65 MB, 6.3 GB a day |

The slow window was its cluster's fourth. Its job reused nothing from the rounds, and spent 19 s of airtime on rebuilding. That fits boxes that had dropped their
copies, but I did not trace it. Copies then had 120 MiB and not the 96 that were meant, since their limit followed the scratch space, which had grown. That is
mended and not measured again. Three budgets that know nothing of each other are the deeper cause: copies, standing caches and scratch should be one, with one order
of eviction.

### How it works

**Why jobs must be told.** Left alone, each of five holders would fetch its lost copies, which is five times the input, or 78 s. So the
leader asks the cells before a stage. Other ways, none of them built:

| Way | Why not |
|---|---|
| Judge by the window's age | A power cut makes a fresh window old |
| Let a box without copies refuse the stage, as one with a wiped disk does | If all refuse, the job fails, and a fault may only cost time |
| Take such boxes off the job's list of keepers | Their shards would go too, and with them some of the margin |
| Multicast k shards to warm all holders, then shuffle coded | 16 + 4 s against 16, and a new protocol. It would pay only for `none`, or for several jobs on one old window |

The copy on flash is where r=1 would put it, not on one of the five holders. So an old window needs no new path in the job: it is
the same object with another design.

**The margin** used to count whole copies where they outlasted the shards. A copy in memory must not count, and the log does not
say which packs are lean. So a pack may be lean only where the cell's shards outlast its copies anyway, and there only shards count.
For an object of 0.3.0 that has lost most of its keepers, this can report a lower margin than is true, never a higher one.

**Which copies go.** Oldest first would let a backlog push out the open window, and a window that outgrows the memory would push out
its own start. So open windows stay, and what finds no room is written as before. That makes the saving a slope: it is whole up to 100 MB
of copies a box, and a tenth of that at ten times the data.

**The memory is not free.** On the standing clock, at the busiest segment's load, the largest box had 402 MiB with all copies on flash, and 440
to 470 with one. The first rule dropped all copies at 90% of the budget. In one window of three that level was reached, 9 s of airtime went into
fetching, and the result took 20 s. Closed windows now go first, at 80%, and the rest only at 95%. That is the rule that failed on the full grid.

### Making it the default

The mistake was to treat copies as a cache that may be dropped. To drop one costs the job airtime. To write it costs only what `all` pays anyway. So a box that is short of memory now
moves them to a spill file, and `one` is at worst as wearing as `all`. [The memory budget](memory-budget.md#one-budget) says when.

These runs had a quiet machine of 8 cores, and two segments, of which one had 165 million rows (k=11):

| | `all` | `one` | Floor for `one` |
|---|---|---|---|
| Close to result, 2 faults on the segment | 1.86, 2.16, 2.13 s | 2.55, 2.10, 2.31, 2.14 s | |
| The busiest box's writes for a window | 113.5 MB | 55.0 MB | 50.9 MB |
| Largest box | 354 MiB | 461 MiB | |
| An ordinary day with 4 faulty: the first result | 1.92, 1.77, 1.99 s | 2.11, 1.82, 1.81 s | |
| Then the final one, from their return | 2.06, 2.31, 2.13 s | 2.12, 2.57, 2.34 s | |
| A job after a power cut, or over an old window | 5.6 and 7.5 s | 17.6 and 17.7 s | 16 s |
| That with 2 of the segment's boxes faulty | | 27.5 and 29.1 s | 17 s |
| That with 12 | | 71 and 88 s | 24 s |

The last two rows miss their floors by far. A missing box's batches are rebuilt several times over, since tasks that grow impatient ask different boxes: 1.3 GB for 0.2. A cell should agree on one rebuilder for a batch.

Three boxes of a segment that were away for three minutes caused no writes at all, where 0.3.0 wrote 40% of what was stored. Nine caused 24%, because the margin
was then under half of s, and repair waits only two minutes for that.

**Wrong guess: that the full grid's further 10 MB were spills.** 400 boxes with almost no rows wrote 2.6 MB each for a window, and the busiest 15.4. That is a voter's log:
1.6 MB of entries, twice that in snapshots, and a page for each fsync.

| Way to win back 3 MB or more | Verdict |
|---|---|
| Space the log's fsyncs | They would have to be 30 ms apart to gain, and the close waits for three of them |
| Snapshots half as often | 1.6 MB, for 35 MB more of a voter's memory |
| k=12, with one spare keeper | 2.9 MB, but every file would survive one loss fewer |
| `none` for all | 14.5 MB, and old windows take twice as long again |
| **`none` for voters, where they are at most an eighth of a cell** | 14.5 MB on just the boxes that need it. Each adds 0.6 s of airtime to an old window's job (calculated) |

## Late rows

With 1% of each file's rows spread over the day before, each file made 97 objects, and took 9 times the airtime and 12 times the flash on
0.3.0. The floor is the rows themselves. A late row is a run of its own, about 12 bytes against 2.4, which gives 1.04. Each window adds a chunk's
header and 25 bytes in every pack, which gives about 1.08 for flash.

| 126 million rows | Airtime | Flash, all boxes |
|---|---|---|
| No late rows | 334 MB | 1,132 MB |
| One object, and an excerpt for each window | 358 MB, 1.07 times | 1,226 MB, 1.08 times |

With an object for each window, the same run had not ended after five minutes, where this took 73 s, and was stopped.

The first run with one object gave 1.14 and 1.22, at a load of 590. It sent 16 MB more as ingest than the two later runs, probably for boxes that
lagged. It also showed the survey asking about the shared object once for each window: 5.8 MB, now 0.2.

- Many small objects in one file would have needed no change to the log's format. But each costs a box an entry in memory, which comes to
  3.4 million a day.
- An excerpt's digest is worked out from the whole's and its place, so it is not stored, and jobs know an excerpt by its content like any object.
- Listed in full, the 96 parts make an entry of about 16 kB, sent to 25 voters: half the file's own bytes. Each part is now its difference
  from the one before, under 5 bytes.
- A repair restores the whole object. A pack with one excerpt would be confirmed under the shared ID, and pass for a keeper of the others.

### Listing them once

Each window still kept a listing of its own for each file, in compressed layers. A day of 100 boxes is 14 million of those, at about 70 bytes (calculated), and every survey walked them all. Now a table keeps a file
once, by box and in blocks of 32, with a column for each number that a window adds. A window that expires is only noted, since rewriting every block would stall the log for seconds.

| A day of 100 boxes (`state_size`) | A voter's memory | Snapshot | Applying a file | Pinning a window |
|---|---|---|---|---|
| No late rows | 39 MB | 19 MB | 0.05 ms | 4 ms |
| Every file has rows for 96 old windows | 80 MB | 55 MB | 0.85 ms, with making it | 0.7 s |

That is 2.6 bytes of snapshot for each file and window, or 0.6% of the rows' own bytes. The first version spent nearly all its time in the check for a namesake, which unpacked each of
its 96 windows. A packed window now remembers hashes of its names.

The ingest itself, on a quiet machine, then took 1.05 times the airtime and 1.12 times the flash.

A rerun is a job over an old window, of about 18 s. On a tenth of the time all 96 get their turn in 4.7 hours (calculated). Faulty boxes make that longer: at 28 s it is 7.5 hours.

**Not solved:** 400 such boxes. Their day would take a voter 270 MB, and a rerun's 576,000 excerpts the leader more than that. Smaller numbers would not mend the second. Late rows would have to be merged, by cell and
window, into objects that jobs read in place of the excerpts.

## Revisions

A revision of the main job changes a few feeders, and stored all 36,001 lines again on 15 boxes, for ever.

| Way | Verdict |
|---|---|
| An object for each part | A dozen boxes' feeders touch nearly every one of ten parts, and a hundred parts are a hundred packs |
| Store a diff | Every reader, and every tool that checks copies, would have to apply it |
| **Short frames, cut by content, and excerpts of the earlier object** | Chosen. Excerpts were there for late rows, and an added line moves no later cut |

The earlier frames' digests are in their object's manifest, which is read while the output is written. So nothing is kept on the leader, and it works after an election. The log compresses a
job that has excerpts, since each repeats its object's keepers.

The confirmation before the commit also asked about an object that had been put a moment before. That round trip is gone from a window's first result.

A test revises three lines of 40,000, and stores under a fifth. The saving on the main job's real revisions, and the time of its output phase, were not measured.

## Small files

| 126 million rows | Airtime, ingest | Airtime, control | Flash, all boxes |
|---|---|---|---|
| A file a minute | 325 MB | 9 MB | 1,132 MB |
| A file every 10 s | 521 MB | 27 MB | 1,938 MB |

That is 1.64 times the airtime and 1.71 times the flash, and **misses the aim of 1.5**. The guess was that packs and log entries were the cost. They are
the smaller part: the broadcast alone is 1.60 times as large, because a meter's run has 10 rows in place of 60, and still pays for its head and
its first values. Storage that cost nothing for a file would leave 1.6.

| Way | Why it was not built |
|---|---|
| Append packs to one file | Each fsync writes the last block again, which is what a pack's part-filled block costs now |
| Hold files until a minute has gathered | It delays their acknowledgement, and one of them could no longer be withdrawn |
| Code a run against its meter's last file | A chunk would no longer stand alone, and the map copies runs without decoding them |

## The three settings in 0.4.0

| `flash_copies` | Written, in times the input | The busiest box, a day | A job over an old window |
|---|---|---|---|
| `all` | 7.1 | 10.9 GB | 5.6 to 7.5 s |
| `one`, the default | 3.4 | 5.3 GB | 17.7 s |
| `none` | 2.5, calculated | 3.9 GB, calculated | At least 31 s, calculated |

That is 0.4.0 on a segment of 25 boxes at 200 Mbit/s with r=5, k=11 and 165 million rows a window, on 8 cores:
`xorcast bench --segments 2 --nodes-per-segment 25 --data DIR --clock placed --power-cut --flash-copies COPIES`, where DIR has one segment's files.
Jobs over a fresh window take the same time with all three. With `one`, the job over an old window took 28 s with 2 of the segment's boxes faulty, and up to
88 s with 12. On other files, 0.5.0 [took 37 and 39 s](fault-checks.md#a-full-segment) with 12.
