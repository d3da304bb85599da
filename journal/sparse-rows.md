# Sparse rows

**Chosen:** a run is one feeder's minute, sorted by meter, and a broadcast leaves out the names that the cell has heard before. The list of names is a cache,
and not input. The formats are in [docs/formats.md](../docs/internals/formats.md).

## The problem

With one reading of a meter in a file, a row took 9.3 bytes and 22 µs of the grid's CPU. `query/examples/row_costs.rs` takes files from the parser to the reduce in
one process. It showed that the map was the worst gap: 380 ns a row, where series take 6, and all 25 boxes of a cell map what they overhear. The writer had found no
series, so the map decoded every row and cut it anew. The reduce took 1,000 ns, and a minute is reduced four times, as late rows come.

| Floor, for a box with 17,500 meters | Bytes a row |
|---|---|
| Which meters, of 10⁹ names, and their feeders | 3.1 |
| The three values, each by itself | 3.7 |
| Which of the known meters are there: 6% are missing or late | 0.08 |

So no file that stands alone can have under 6.8 bytes a row, or 19 with UUIDs. The target of 4.5 needs the list.

Sizes below repeat exactly. Times are CPU time on a machine that was shared with builds, where one program varied threefold. They are the best of a few runs, and only large gaps mean anything.

## The form

| Option | Verdict |
|---|---|
| A chunk as whole columns, with a Huffman table for each | Not built. It would take about 0.3 bytes less. But a table takes 10 bytes, a stream of late rows has a few rows of each file, and every overhearer would decode every row |
| The same tables in the layout, with bodies copied | Not built. Files would no longer share frames, and streams between segments would grow by about 60% |
| **Runs by feeder and minute, with the name in the body** | The map, the streams, the sieve and the reduce's heads work as they did |

Values get a Rice code around their median, whose tail is a gamma code, since loads are skewed and 8% are negative. A run pays about 6 bytes for its head, length and
parameters, and a file has a run for every 17 rows, as a tenth of its meters belong to 450 far feeders. That is the 0.3 to 0.5 bytes above the floor.

**Wrong guess: that sparse rows were flat.** The search for series took the feeder for one, since that saves the feeder's own bits. So the writer now asks whether a series is
one meter's: its times come at even steps, or its values resemble the last.

**Not for results.** Sparse runs made the large output of a query by transformer 14% larger, and slower to write. Results come key by key, and that order is worth more.

| Change, on 20 boxes' files | Bytes stored | Map, ns | Streams, ns | Reduce, ns |
|---|---|---|---|---|
| Before | 9.36 | 380 | 92 | 1,030 |
| Sparse runs | 7.38 | 15 | 50 | 610 |
| The reduce keeps names as integers, and finds copies in one table of rows | | | | about 250 |

The last two were not timed apart. Before them, most of the reduce went on hashing names, and on sorting them as boxed text for `count(DISTINCT)`.

## The list of meters

| Option | Stored | On the air | What can go wrong |
|---|---|---|---|
| A list that is input, in the window of its files | 4.4 | 4.4 | A withdrawn file may hold the list of fourteen others. Every mapper, repair and export needs it. A lost file that is sent again no longer gives the same chunks |
| zstd against the last broadcast | 7.1 | about 5, calculated | Each missing meter costs a match of its own |
| **A roster in memory at both ends of the broadcast** | 7.1 | 4.4 | A receiver that is out of step costs one pack, and one whole file |

Sparse meters fill the air and not the flash: the fleet's window has a sixth of the bytes of the dense one. So only the broadcast needs the list. Receivers put the names back and get the
origin's chunks byte for byte, checked by a hash. Storage, the catalog, withdrawals, repair and jobs do not know of it. The price is that each of 24 receivers spends about 25 ns a row,
and that streams still carry names.

An abridged run is the stored one with its block of names cut out, so values are copied as bits and never coded twice. New names come once for each feeder and object, and
runs then pick from the list as it has become. Picking first and merging afterwards would have copied a long list for every run.

The origin starts again whenever a receiver is one that it did not send the last object to, or has restarted. It does not wait for proof that all heard the last one: an urgent put
waits only 30 ms for laggards, and nearly all of those have heard it.

## Other data

Four boxes' fifteen files, with seeds that were not tuned on. On the air is with the first file, which has all names. Later files take about 0.2 bytes less, and 1 less with UUIDs.

| Data | Stored before | Stored | On the air | Streams before | Streams |
|---|---|---|---|---|---|
| A reading a minute | 9.19 | 7.11 | **4.41** | 9.07 | 7.33 |
| `--shape local`; `scattered` | 9.20; 9.32 | 6.81; 7.63 | 4.38; 4.66 | 8.57; 10.77 | 7.03; 7.97 |
| 18-digit names | 13.07 | 10.85 | 4.66 | 12.98 | 11.09 |
| UUIDs | 26.58 | 20.17 | 5.30 | 30.66 | 20.65 |
| Integer names, and doubles | 8.17 | 7.19 | 4.46 | 8.33 | 7.35 |
| A fifth of the meters away at any time, in turns | 9.32 | 7.19 | 4.58 | 9.16 | 7.44 |
| Each meter at its own second, ± 2 | 9.74 | 7.90 | 5.24 | 9.26 | 8.13 |
| Mixed with meters that report every second | 7.80 | 4.92 | 3.46 | 7.50 | 5.18 |
| Every 300 s | 9.25 | 7.31 | 5.73 | 9.11 | 7.53 |
| Every 900 s, in turns: the first 15 minutes, when all are new | 9.73 | 7.90 | 8.28 | 9.27 | 8.13 |
| No feeder, which a lookup join adds | 7.74 | 5.93 | 4.07 | 9.03 | 8.34 |
| Every 10 s; every second | 4.73; 2.33 | the same | the same | 5.04; 2.62 | the same |

A time with its own second has 0.75 bytes of entropy. A roster could keep each meter's usual second, and does not.

## Coding against the last minute

| Entropy of the three values | Bytes a row |
|---|---|
| Each by itself | 3.66 |
| Less the meter's first reading in the window | 3.41 |
| Less its last reading | 2.87 |

The last would save a fifth of the broadcast, which is about 2.4 s of the busiest segment's air in a window, and 0.16 s after the close. With a roster it would chain no stored file to
another. But each receiver would have to code all values anew, which takes the origin about 100 ns a row. For 24 receivers that is 60 CPU-seconds a window, or half of all that the
window may take. Much of the gain also rests on the generator, whose loads keep their level in half of its minutes. It was not built. On real boxes, which have a processor each, it is the next step for the thinnest links.

## In a cluster

One segment of 25 boxes at 20 Mbit/s, 6.6 million rows, one window without faults, and right answers. The machine was so overloaded that rounds fell behind, so only the broadcast's figure
is sound. The later program also has other changes of that day, which cut the control traffic.

| Seconds of air | Broadcast | Shuffle | Control | All |
|---|---|---|---|---|
| Before | 26.5 | 14.4 | 12.3 | 53.4 |
| After, two runs | 13.5, 13.7 | 12.0, 10.1 | 5.3, 5.4 | 31.0, 29.3 |

The target is 24 s, and was missed. With framing, the broadcast takes 5.1 bytes a row. In a profile of the second run, the parser, the codec and the reduce's operators had 9% of the samples, without their allocations.

**Files that overlap go whole.** Only one object at a time can use a box's roster. With UUIDs and files 0.7 s apart, broadcasts overlapped and took 12.4 bytes a row, against 5.6 with files 3 s apart.
So a backlog gains less than a calm window. Having a sparse object wait a moment for its turn should mend that, and was not built.

**XOR gains only about 2.** A minute has 110 chunks for 625 batches, and a stream is a few whole runs, so lengths differ widely. The real scheduler, fed a model of one round, gives these bytes of air a row:

| Design | Runs of up to 256 rows, chunks of 4,000 | The same, chunks of 700 | Runs of up to 32, the best size of chunk |
|---|---|---|---|
| Resolvable, r=4 | 3.04 | 2.99 | 2.51 |
| Resolvable, r=5 | 2.98 | 2.90 | 2.47 |

**Wrong guess: that smaller chunks would mend it.** They gain nothing by themselves. Shorter runs would save 0.5 bytes, cost the broadcast about 0.2, and double every box's work for runs, so they stay as they are.
With a map of 15 ns a row, `always_overhears` avoids all 3 bytes.
