# The CPU between a window's close and its result

**Chosen:** vector code that is picked at run time, packed columns for sorting, and a map that does less for each run. One
segment of 25 boxes on 8 cores went from 18.8 CPU-seconds and 2.7 s to about 13 and 2.0 s. The aim was half the CPU, and was missed.

## The problem

The busiest segment takes in 11 million rows after the close, and then reduces four minutes, or 44 million. Its air needs 1.2 s,
but its processors were busy for 2.3. `perf record -a` over two windows, cut at the close, the pin and the commit, gave these
CPU-seconds. There were no faults, and the rounds' protocol also changed between the two builds.

| | Before | After |
|---|---|---|
| To the pin: parse, encode, digest and map | 8.4 | 4.1 |
| To the pin: the link's thread | 2.4 | 2.5 |
| To the pin: writing packs | 1.2 | 1.1 |
| To the pin: shards, the emulator and the rest | 2.7 | 2.1 |
| After the pin: reduce | 3.7 | 2.7 |
| After the pin: the rest | 1.0 | 0.7 |
| Seconds to the pin | 2.08, 1.92 | 1.47, 1.38 |
| Seconds to the result | 2.81, 2.56 | 1.97, 1.90 |

The last build, without the profiler, took 2.08, 2.03 and 1.90 s, and 13.6 CPU-seconds at the median. The machine's own speed drifted by more than
the difference from the second column.

The air now sets the time to the pin: it is busy from 0.1 s on, and the cores are partly idle from 1 s on. So CPU that is saved
before the pin no longer saves time, and all that is saved after it does.

## Each change

Nanoseconds a row, on a machine whose cores were all busy. Programs ran in turn, nine times each, and these are the medians
(`examples/measure.rs`). Differences under 5% are noise.

| Change | Step | Before | After |
|---|---|---|---|
| Rows without quotes are found without a branch for each cell; numbers are read several at once; 16 minutes are remembered, not one. Not timed apart | Parse, best of 80 | 68 | 48 |
| Packed columns, a row moved as one word, and names parsed several at once (5842abb). Not timed apart | Encode | 245 | 156 |
| A token for each distinct key, weights kept in the index, and bodies left unsorted (c64bec6) | Map | 3.9 | 3.7 |
| Times are grouped as integers are, which the first version had overlooked | Map | 3.4 | 2.9 |
| Rice codes are placed in turn, and all else is done for 16 values at once (2e9feb8) | Decode | 18.0 | 14.1 |
| That, with vector sums, bounds, selection and filter, and a search in place of a merge for late rows | Reduce, mean of 32 | 56 | 45 |
| The averages' errors are kept for writing, and four codes share a store | Encode | 157 | 150 |
| One choice of vector unit for a whole run, lanes that grow by whole vectors, and short blocks read one value at a time | Decode, mean of 15 | 15.0 | 13.7 |
| Shards by table look-ups in a vector unit, not by doubling | CPU-seconds at the close | 0.16 | 0.05 |

All of these give the same chunks, byte for byte, which was the check at each step. The reader was also compared with its
predecessor on 1,200 damaged files, and gave the same rows or the same message. With AVX2 in place of AVX-512, the bytes and answers are the same.

**Fresh pages cost more than arithmetic.** On these virtual machines a page that the host has taken back costs about 5 µs to touch, and the largest
single entry of the first profile was clearing pages. Sorting touched 75 bytes a row. Blocks of 1,024 numbers, each as wide as it needs, bring that to 35.
In a race on one core, ingest's system time fell from 1.31 to 0.34 s, and its user time from 3.56 to 2.65.
A sort can then take twice the rows, so a file of up to 1.5 million readings is no longer coded twice.

**The map's gain is larger than the table shows.** That example hashes its keys cheaply, and does not weigh its output. In a box,
rendering names and weighing had taken about 0.5 CPU-seconds at the close. Bodies that lie apart cost 4% more memory, and streams 8% more time.

**Run-time choice, not a build for one processor.** Boxes differ, and one program must run on all. `fearless_simd` gives both
the choice and portable vectors without unsafe code. Most loops are plain Rust that it compiles once for each unit. Its NEON code has not been timed.

**Ingest against 0.3.0.** `reference` counted 22.8 million rows of CSV on one core of a machine that ran nothing else, five times in turn. 0.3.0 took 9.4, 9.1,
9.3, 8.4 and 9.3 CPU-seconds, and the last build 4.4, 4.1, 3.9, 4.3 and 4.1.

## What did not help

| Tried | Outcome |
|---|---|
| Frames of 2,048 or 4,096 rows in the reduce, to stay in a nearer cache | 68 and 66 ns, against 64 |
| A table of recent groups, in place of guessing the next one | The same time. Taken out |
| Comparing eight rows with the next eight groups at once | 15% slower in that step, probably as each load overlaps the store before it. Not kept |
| Skipping rows whose partition the group has already met | 1.5% of the reduce, for 20 lines. Not kept |
| A hash table of our own for grouping rows, tried without a branch so that cache misses overlap | Encoding took 153 ns, against 145 with the ordinary map. Two other forms were slower still (e4b03c3). Taken out |

**Wrong guess: that the reduce was held back by SSE2.** Its arithmetic is now a small part. By the profile, nearly half of its time is spent for each run: finding it,
opening its columns, numbering its names and ordering it. Half of all runs are one or two late readings. No other function has over 6%.

## Not built

| Idea | What it could save | Why not |
|---|---|---|
| Patch the three minutes that get only late rows | Up to 2 of the reduce's 2.7 CPU-seconds, or 0.25 s | Corrections displace rows, so every aggregate and window would need a state that lasts and can take a row back. About half of all meters have a late row in each file, so keeping results by groups of meters would not do |
| Keep an owner's rows decoded between rounds | The decoding, about a third of the reduce | About 10 bytes a row, or 18 to 50 MB, on boxes that have 400 MiB resident |
| Join a meter's runs between rounds | A quarter of the runs | It codes each row again in each round |
| AES-GCM where the processor has it | About 0.4 CPU-seconds, before the pin | All hearers of a multicast must agree, and on a box without the instructions it is far slower than ChaCha20 |
| Link-time optimization | Not measured | The hot loops are each within one crate, and those four crates are now compiled in one piece. That was not timed by itself |
| A faster last step on the leader | 20 of its 63 ms for 36,000 rows | Opening 7,200 small chunks, sorting and printing take 40%, 33% and 15% |

SHA-256 of the files (0.47 CPU-seconds) and the cipher (0.49) run at the speed of their instructions.

## Short runs

A file every 10 s has runs of 10 rows. One took 273 bits: 69 for its head, length and times, 6 for a flag that is nearly always zero, and 199 for three
readings, which in a long run would take 158. Much of the excess said only how each block is coded, and nearly all blocks say the same. So frames of
version 2 have [short forms](../docs/internals/formats.md#short-forms) for the usual ones. Bytes a row, for one box:

| | A minute | 10 s within a minute | 10 s that start one | Six such files over one of a minute |
|---|---|---|---|---|
| Version 1 | 2.368 | 3.607 | 4.274 | 1.57 |
| Short forms | 2.319 | 3.330 | 4.050 | 1.49 |
| The choice of mode counts what the short form saves | 2.318 | 3.306 | 4.016 | 1.48 |
| Times take steps of one wherever most do | 2.316 | 3.284 | 4.013 | 1.47 |

On one segment the broadcasts then took 1.50 times the airtime, down from 1.60. A whole window with its rounds took 1.62 times, and flash still 1.71 times,
so **both aims of 1.5 are missed**. The reduce takes about 145 ns a row on such runs, against 60, and there joining a meter's runs between rounds would pay.

Decoding takes the same time. Rows without a clock stay in version 1, so that a lost lookup table, loaded again, still gives the objects that the log lists.
One that has series and a time column, and was stored by 0.3.0, does not, and must be loaded as a new version.

What is left is a meter's number (about 28 bits) and its three first values (about 42, where a long run spends 15). Dealing neighbouring meters to one chunk
would save about 6 bits, but a chunk would no longer be a fair sample of the keys. Coding first values against a level in the layout would save as much, but boxes would then
choose different layouts, whose runs cannot share a frame.
