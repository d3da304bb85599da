# The column codec

**Chosen:** runs of one series and one minute, with Rice-coded bodies that pass through the map undecoded. The format
and today's figures are in [docs/formats.md](../docs/internals/formats.md).

## The problem

Airtime is bytes a row, so the codec sets the job's time. But every holder of a batch must produce the same streams, so
whatever the map does is paid r times, out of 0.5 µs a row for everything. And streams are short: with r=5 a batch
gives a reducer 1 to 8 kB, drawn from dozens of keys with one or two meters each.

So a codec has to be small in pieces of about 60 rows, or quick enough to compress each stream anew five times over.

All sizes below repeat exactly. Times do not: the machine was shared with builds, and one program varied threefold
between runs, so they are the best of several and only large gaps mean anything.

## Against pco and zstd

One file of the main job, 372,769 rows, sorted by meter and time beforehand. The rivals were given meter and feeder
names as integers, no NULLs, and the sort for free. zstd got byte planes of deltas. (`examples/rivals.rs`.)

| Rows in a block | pco, bytes a row | pco, ns a row | zstd, bytes a row | zstd, ns a row |
|---|---|---|---|---|
| 4,000, a chunk | 2.50 | 210 | 2.90 | 274 |
| 1,000, a stream | 2.92 | 385 | 3.28 | 344 |
| 60, a run | 7.71 | 1,648 | 6.63 | 1,472 |

Ours takes 2.40 bytes a row of that file, in chunks and in streams alike. Over 60 files, the map and all streams take
12 ns a row for each holder. With pco, five holders would spend 1.9 µs a row on compression alone, to send a fifth more.
A run that carries its own pco header triples in size.

Our own encoder is no way out either. The general path, which takes Arrow rows and cuts new runs, costs 123 ns a row:
0.6 µs at r=5. It is the copying that makes r=5 affordable, so a filter before the shuffle costs real time.

## Where the bytes go

For each meter and minute there is a main run, and about as many runs of late rows and corrections, which belong to an
earlier minute and so to another key. Mean bits a run, in the same file, counted while a jump began at quotient 8:

| Run | Rows | Count | Time | rev | kw | kvar | volts |
|---|---|---|---|---|---|---|---|
| main | 58.3 | 11.0 | 20.3 | 6.0 | 399 | 344 | 194 |
| late | 1.4 | 1.6 | 14.2 | 3.8 | 20.0 | 16.6 | 20.2 |

The rest, about 5.5 bytes a run, is heads. So late rows are 2% of the rows and 11% of the bytes. They cannot join a
main run, because they go to another reducer.

| Change, over 60 files | Chunks | Streams |
|---|---|---|
| As chosen | 2.383 | 2.413 |
| Plain deltas in place of the moving average | 2.494 | 2.528 |
| Names as text, left to zstd, in place of templates | 2.611 | 2.747 |

(Those two are one-line changes: always memory 0 in `smooth.rs`, and `TEMPLATES_MAX` 0.) Readings are a level plus
noise, and a delta has the noise of two readings, which is why an average wins.

Heads are not stored with each run. A frame codes them as a small table with the same integer coder, so the feeder and
minute of a key's later runs cost a bit each. That is why the cross-segment streams, with many runs to a key, are
smaller (2.37) than chunks.

## What was not worth it

I expected about 2.26 bytes a row from the generator's noise, and looked for the missing 5% in the Rice code. It is not
there. A NumPy model of the coder, not kept, gave these bits a value on the file's main runs, first values left out:

| | kw | kvar | volts | Row |
|---|---|---|---|---|
| Deltas, best Rice parameter for each run | 6.88 | 5.96 | 3.07 | 15.91 |
| Moving average, best parameters for each run | 6.48 | 5.57 | 2.90 | 14.95 |
| The same with a new Rice parameter after each jump | 6.44 | 5.53 | 2.90 | 14.87 |
| The same residuals under ideal static entropy tables | 6.43 | 5.52 | 2.81 | 14.76 |

A row takes 19.1 bits in all, so tables would save 1%, and would have to be shared by all boxes for ever.

The constants hardly matter either. On two files, the quotient at which a jump begins gave 2.436 bytes at 5, 2.418 at
6, 2.400 at 8, 2.396 at 10 and 2.400 at 12. Other gains for the two averages moved the size by 0.002 at most.

Bodies have no column lengths, which would cost about two bytes a run. Dropping a column reads the body to find it.

## Finding the series

The SQL is unknown at ingest, so the writer follows 48 values of each candidate column through the rows and asks how
alike successive rows are. The first version (83a98f1) failed two tests that I had expected it to pass:

- In a file already sorted by meter, neighbours are alike whatever column pairs them. It chose a voltage as the name,
  and took 2.04 bytes a row where under 1.4 were due. It now also compares rows that lie far apart in a series.
- Where a series has a two-part name, site and channel, the best single column was the power reading: 3.84 bytes a
  row. Unless the best column is text, it now extends the four best and compares the ends.

It then chose meter and feeder in each of 780 files, which held from about 7 meters each to thousands. That matters beyond
size, since runs of different layouts cannot share a frame. For the same reason a column that is nearly always zero
never joins the head: `rev` is constant in the first two files of a window and not in the rest.

## Speed

The first version gathered each run's values from rows in order of arrival, a cache miss for each, and that was a third
of writing. Scattering each column once writes to a few thousand places that stay in the cache. Its decoder made two
passes, with a predictor that waited for a multiplication between values. Moving the average by the coded distance
alone takes that wait out. Best runs went from 183 to 144 ns a row for writing, and from 22.5 to 17.8 for decoding,
though the benchmark also changed to the program's allocator in between.

Writing misses its goal of 80 ns. The profile is now flat (coding, grouping, parsing names, copying), and ingest happens
during the window, not after it, so I left it.

zstd on every stream with text took random printable rows from 100.3 to 84.6 bytes, and their streams from 297 to 662
ns a row, on each holder. Short streams pay mostly for Huffman tables. Streams now use zstd only if a sample shrinks by
a fifth. That threshold is a judgement, not a measured optimum.

## The map, measured in a cluster

With 25 boxes and 112 million rows, the maps took 3.4 CPU-seconds and cutting streams 3.5, about 180 ns for each run in
each. The map sorted runs by token and then fetched each from its chunk, and a stream walked from record
to record, each one's length giving the next one's place. The machine has no hardware counters, so that the time went to
cache misses is a reading of the profile.

| Option | Verdict |
|---|---|
| Work out the key once for neighbouring runs that share it | Nothing to gain: a chunk's 132 runs had 128 keys, because a box hears 400 feeders |
| Leave bodies in their chunks, and sort only an index | Not built. Every stream would then read at random, and map output that has spilled could not be read at all fast |
| Read chunks from end to end, and scatter into records with fields of fixed width | Chosen (aecde75) |
| Touch all of a stream's spans before reading any | Chosen |
| Read a batch's chunks and map them on one thread, while they are in its cache | Built and not kept. Two pairs of runs gave 27.8 and 21.4 CPU-seconds without it, 21.2 and 22.7 with it, on a busy machine. It would also stop slow flash from overlapping the map |

Run side by side, the map went from 5.5 to 3.4 ns a row, its output from 2.84 to 2.59 bytes, and streams from 7.1 to 4.3
ns. The bytes of streams did not change. On the quarter grid the maps then took 11.8 CPU-seconds, and reading the chunks
from their packs 10.

Fewer bytes on the air would gain more than any of this, but none are cheap. Bodies are nine tenths of a stream and are
fixed at ingest. Of a head's 5.5 bytes, 30 bits are a meter's random number and 8 the body's length.

Taking three Rice codes from each load brought decoding from 16.1 to 14.6 ns a row. Parsing a CSV number as one word of
eight bytes, with no loop, was expected to save its mispredicted branches. It took 23% longer than the loop on cores that
were all busy, and was not kept.

## Files of many sorts

With ten times a segment's data, rows took 3.8 bytes. One sort holds 770,000 readings, which is five seconds of a box that
hears 150,000 meters, and each sort cut every meter's run again. A larger sort does not fit a box, and spilling to flash
would write more than it saves. So a sort's runs now wait, compressed, in 256 parts by a hash of their series, and a few
parts at a time are decoded and cut anew (4decd52). Bytes a row, and nanoseconds on a busy machine, for one minute:

| Meters | Rows | Before | Every sort finds its own series | **Later sorts take the first one's** |
|---|---|---|---|---|
| 20,000 | 1.2 million | 2.61, 176 ns | 2.32 | **2.32**, 300 ns |
| 56,000 | 3.3 million | 3.38, 225 ns | 2.32 | **2.32**, 366 ns |
| 150,000 | 8.9 million | 5.15, 325 ns | 2.75 | **2.32**, 497 ns |

The middle column was the first try. A file's last sort can have under three rows a meter, and then came out flat.
Files that fit one sort, or are sorted by meter, are not touched. The price is coding each row twice, and up to 64 MiB.

The spool had the same fault in another place: a file with a few rows of the window before was written out whenever 64 MiB had
been read. Now only the smaller windows are.

## The CPU of ingest

After a window's close, parsing and coding the last files is the largest use of CPU. A profile showed memory traffic more than
arithmetic: a row touched about 110 bytes of fresh pages. Other work made timings swing by half, so each pair of programs was run at once on
one core, on two CSV files of 0.9 million rows together. All gave the same chunks.

| Change | CPU, against the same run without it |
|---|---|
| Names become numbers batch by batch; lanes grow fourfold; a head's lane is reused for sorting; groups split without reading earlier rows; seconds are sorted by counting | 17 to 21% less. These were not timed apart |
| Touching a run's lines before it is gathered; testing for a delimiter first in the scan | None, and left out |
| A loop of its own for the usual numbers | None, and left out |
| Compiling the two crates whole, not incrementally | None |
| glibc's mmap threshold at 32 MiB and its trim threshold at 128 MiB | A further 16% less, as pages are not cleared again for each file. It [costs memory](allocator.md) |

## Where it loses

- Full-precision floats. OpenSTEF's file took 94.6 bytes a row, and 65.7 once the zeros at the end of widened 32-bit
  floats were dropped. pco takes 25.3. Many of its columns look interpolated, and we have no second differences.
- Values that switch among a few levels: REFIT takes 2.35 bytes a row against zstd's 2.00.
- One slow series, shuffled by minute, has runs of 7 rows. REFIT's streams take 4.5 bytes a row.
- Flat rows are wide in map output, before a stream packs them: 37.7 bytes a row for the UCI file before aecde75, sent as 4.3.
- Dropping a column takes the map from 3 ns a row to between 10 and 18, on every holder, even where that column is a flag
  that costs next to nothing to send.

## Each step in 0.4.0

Measured with 0.4.0 or earlier, on the main job's readings: 2.7 million rows in 6 files. CPU time is the best of nine runs on one core of an AMD EPYC
whose cores were all busy; the medians were up to 1.4 times as slow.

    cargo run --release -p xorcast-codec --example measure -- DIR/schema.sql ts feeder_id DIR/input/n00[01]/1[234].csv

| Step | Bytes a row | ns a row |
|---|---|---|
| Write chunks, sort included | 2.34 | 142 |
| Map chunks (bytes held in memory) | 2.64 | 2.2 |
| Streams of one batch | 2.33 | 3.2 |
| 500 streams of all batches (time over all mapped rows) | 2.37 | 0.7 |
| Map and streams when runs must be cut anew | 2.30 | 120 |
| Read a task's heads, then decode its runs to integers | | 2.6 + 11.3 |
| Read streams as Arrow batches | | 26 |
