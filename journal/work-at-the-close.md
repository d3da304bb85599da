# An ordinary box's work at the close

**Chosen:** fewer cache misses in the three steps that a box repeats for each neighbour's file, and fewer hand-overs between threads. By calculation that saves
a seventh of a box's processor time outside its link. **The aim was half, and was missed.** Other allocators, another priority for the parser and shared writes gained nothing.

## The problem

On 2,000 boxes a new row costs 8 µs, where the kernels need 0.3. Stacks of 400 of those boxes, from the close to a result at 10.7 s (d5fd2229), give these milliseconds for a mean box. The link's thread had another 162.

| Step | ms | Why so much |
|---|---|---|
| Restoring the names of 24 neighbours' files | 35 | 13 of them are cache misses, as a roster is used once a minute |
| Reducing four minutes | 30 | Three are reduced again for a few late rows. Setting up the operators takes 3 |
| Cutting rows for 2,000 shares | 22 | Each file is searched for each range and minute, and nearly always in vain |
| Mapping 25 files | 19 | 7 of them are fresh pages |
| Writing 25 packs | 18 | Two fsyncs each |
| Loops over all boxes, whenever any box's health changes | 16 | |
| Parsing, encoding and abridging its own file | 11 | |
| Finding the parcels of an update | 4 | |
| The allocator, on all these threads | 24 | |
| Waking and sleeping, the log on voters, and the rest | 94 | |

So the profile is flat. On 2 x 25 boxes a box went to sleep 1,460 times in a close of 1.7 s: 620 times in its link, 370 in its main thread and 340 for its disk.

## Each change

Nanoseconds a row, from `query/examples/row_costs.rs` on 200 files of the fleet. Programs ran in turn, nine times each, beside builds. These are the median and the worst, and parsing, which did not change, differed by 3 to 8%.

| Change | Step | Before | After |
|---|---|---|---|
| A bitmap of a map's tokens rules empty ranges out (6fe93883). With 2,000 shares of 24 ranges, 25 files and five runs | Cut | 288, 371 | 99, 154 |
| The same, with 25 shares of 8 ranges | Cut | 23, 28 | 23, 44 |
| A run looks its list up once and not three times, a chunk's lists are fetched together, and a vector unit makes the codes (075612bc). Not timed apart | Restore | 46, 52 | 28, 37 |
| Short sparse runs are not grouped by key, since few share one (9578fcbe) | Map | 11.4, 12.1 | 7.9, 11.7 |
| Names that mostly ascend are merged and not sorted, and one decoding loop is inlined | Reduce | 155, 191 | 146, 250 |

The last is within the noise. The bitmap takes up to a 24th of a map's size. All chunks and streams keep their bytes.

On real boxes, 2 x 25 side by side, restoring fell by 19% and mapping by 34%, while parsing differed by 4%. Their totals cannot be compared, because the older program reduced three times as much, probably as files came too fast for its rounds.

Three changes were only counted, or not measured at all:

- A pack's write asked for the free space twice, once on another thread. And each neighbour's note of a listed file was appended by itself, where notes now wait 0.5 s for each other.
  Together, disk threads woke the main one 64 times at a close, down from 89. A box that is killed now lacks its neighbours' notes of the last half second. They were never synced.
- An update finds its parcels by hash, and makes no future for a segment whose layers it knows.
- A put counts its segment's boxes without a walk over the grid.

At these rates the large grid's box saves about 40 of its 273 ms. That has not been measured there.

## What failed

**Wrong guess: that the allocator's tenth could be had.** Four clusters of 42 boxes ran side by side, once. Its share is probably first touches of cold memory, which another allocator only moves.

| Allocator | CPU-seconds after the close | In the window | Largest box, MiB |
|---|---|---|---|
| glibc | 3.09 | 43.5 | 168 |
| The same, with 250 blocks of each size kept by each thread | 3.30 | 43.7 | 180 |
| mimalloc 2.0 | 3.06 | 45.0 | 189 |
| jemalloc 5.3, with one arena | 3.38 | 47.9 | 176 |

**Wrong guess: that a starved segment does its work in a bad order.** Its boxes parse at nice 10 and store at 0, so the last file was parsed 3 s after the close, and abridged at 4.7.
If all came early, keepers could write several packs at once. So 49efe087 parses last files at nice 0, and 1a6c2abd lets a pack wait up to 0.1 s for those that its box is already working out.
On 12 x 25 boxes, with three segments starved, these are the seconds until a starved segment's files were acknowledged:

| | Median | Worst | Segments and windows |
|---|---|---|---|
| Neither | 4.6 | 5.4 | 6 |
| The parser first | 6.8 | 7.2 | 3 |
| Both | 5.9 | 6.8 | 6 |

Builds ran meanwhile, so the losses may be noise, but there was no gain. The segment's cores are full throughout, and an order saves nothing by itself. On 2 x 25 boxes, two of four windows with shared writes took over 30 s, and wrote six times the usual bytes.
That was not traced. Keepers that answer in batches may look late to a put. Both changes were taken out.

## Checksums

XXH3's share of all samples, for [temporary and spooled files](checked-files.md):

| Job | Share |
|---|---|
| The fleet's rows on 2,000 boxes | 0.02%, and 0.1% for kept rows |
| 126 million rows on one segment, after the close | 0.5% |
| A sort of 500 MB on four boxes of 160 MiB, which wrote 3.1 GB | 0.6% |

## The brief's grid

One segment of 25 boxes with 126 million rows, on 8 cores and without faults, took 13 CPU-seconds after the close, once. Parsing had 2.4 of them, the link 2.0 and two reduces 3.1.
The pin came at 1.1 s and the work ahead ended at 1.5, but the result took 3.4 s. Processor time was not the cause: all cores were idle from 1.5 to 2.5 s, while the delegate seems to have waited for a file that it had missed.
Late members now go on hearing a file (f5dde6bb).

## What stands in the way

| Idea | It could save, of 273 ms | Why not |
|---|---|---|
| Append packs to a log | 12, and a sixth of all sleeps | A new stored format, with rules for a torn tail |
| Let last files wait for company by a timer, as others do | 9 | A starved segment's files come too far apart to gain. A put gives its last keepers only 30 ms |
| Patch a minute that gets only late rows | 20 | [As before](cpu-at-the-close.md#not-built) |
| Drop old overheard files, so that the heap stops growing | 15 | Stand-ins need them. A box that has filled its caches should touch few fresh pages anyway |
| Search a map once for all slots | 5 | A second way to cut streams, through the engine's interface |
| Map a neighbour's file only on demand | 12, where another segment reduces | Otherwise it moves the map from beside the broadcast to after it |

Scrubbing, sweeps and repair had no share worth a line in any of these profiles.
