# One shuffle for keys that overlap

## The problem

Two queries on the fleet grid (4 x 25 boxes, 26 million rows, 20 Mbit/s) were far from their floors in 0.5.0.

| Query | Keys | Seconds | Where its bytes went |
|---|---|---|---|
| Load by transformer | (feeder, meter, ts), (feeder, transformer, minute), (feeder, minute), (feeder, transformer), and an order by feeder | 255 | 284 MB across segments, where the main job sends 2 |
| Voltage steps | (feeder, meter), and an order by it | 36 | 27 s of air after the close, mostly uncoded |

Nine in ten of a feeder's meters report to one segment. But a hash of (feeder, meter) has no home, so three rows in four cross segments, without XOR.
Each further key stored all rows and shuffled them again. The 900,000 rows of the first query then went through the leader, or through a sort by ranges.

Its floor is the output: 50 MB of CSV, or 13 MB as zstd frames. Each byte is multicast on two segments and crosses between them, which is over 5 s of each segment's air.
Level 9 of zstd would save 8% of that and level 16 19%, for 6 and 100 times the CPU, so the level stays at 1.

## Choosing the key

Any function of a key is a right key too, so only speed is at stake. The planner has no statistics.

| Option | For | Against |
|---|---|---|
| A stage that counts the shared key first | Needs nothing of the coordinator | A further stage in every job and round, even when all is well |
| Tokens whose high bits are the shared part | Spreads a hot key | The later operators need all of that key in one task anyway |
| **Bet, and let the census judge** | The map counts bytes by token already, so a good key costs nothing | A bad one costs a map |

A bet is one more bit of a stage's id, like an answer about size. Any box repeats the cut from the id, and a new leader reads from its checkpoints' ids
which bets the rounds have lost. We first kept those in the leader's memory. The leader handed over in the very first run, and the next one shuffled the window again.

A round judges by what the window will have in the end, taken as 15 files from each box. Otherwise a key would be found hot just before the close.

Steps that share only a time are never joined: each new minute would go to one box.

## Keeping the time, or dropping it

The main job with a `lag` over each feeder's minutes has the same shape as the first query. It should keep its slots, and run the `lag` on 9,000 rows. With
900,000 rows it should drop them. No rule on the SQL tells those apart, so that is a bet as well. Rounds start with the time in the key, and drop it
if the results pass 1% of the rows' bytes. The ratio is the same in the first round as in the last, where a limit on the size is reached late: with
a limit of 256 kB, one segment's rounds changed their key halfway through the window. A job without rounds drops the time at once.

Without slots the close reduces every row again, and a stand-in needs all of its share's rows. An owner could instead keep each minute's groups and run only the last windows again.
That was not built.

## Putting the output together

| Option | Air after the reduce, for 13 MB, calculated | Against |
|---|---|---|
| On the leader | Over 12 s of its segment | Grows with the grid |
| A sort by ranges | The 5 s, and a store and a shuffle of the results across segments | Two more stages |
| Readers merge sorted parts | The 5 s, and the sort keys | A reader holds a frame of every part, and must compare rows as the writer did |
| **A frame for each key, listed in order** | The 5 s | The log lists a part for each key, so it serves up to about 16,000 keys |

Parts that are excerpts existed for revisions, so every reader already handled them. In the log, a further excerpt of a listed object takes about 12 bytes.

Each task decides for itself whether to print. A decision by the coordinator would cost a round trip, and results would wait on boxes that may fail
with no stand-in at hand. The coordinator prints what the other tasks hand in, and cuts it wherever a printed key falls between. If that is over 16 MiB, the
stage runs again without printing.

## What the coarser key uncovered

A task now has up to a million rows of one feeder, which are reduced in sections. A section took a twelfth of the working memory, and the operator that drops
duplicates gave up at a sixteenth. So every full section fell back to DataFusion.

## Measured so far

One window of the first query on the fleet grid, without faults, on a machine that was five times overloaded. Its rounds were lost to the handover above, so the job ran whole.
It sent 25 MB across segments, against 284, and the output took 5.7 s of the busiest segment's air. Its bytes were DuckDB's. Neither query has been timed on an idle machine.
