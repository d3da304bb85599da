# Placement and the XOR schedule

## The problem

The published scheme has a batch for every set of r boxes. At 400 boxes and r=3 that is ten million batches and a
billion groups, with pieces of 9 bytes. Coding also gains r only inside one broadcast domain. So each segment codes by
itself, in a cell of at most 32 boxes, and what was left to choose was the design inside a cell, how chunks are dealt to
its batches, and how a group shares out its sending.

## The options

`cargo run --release -p xorcast-coding --example gain` models one segment of 25 boxes: 140,000 meters on 150 very
uneven feeders, keys of (feeder, minute), runs of about 150 bytes and chunks of 60 runs. It feeds the real scheduler.
Each figure is plain bytes over coded bytes. The last three columns each change one thing from the "4 waves" column.

| Design | Batches | 1 wave | 4 waves | 8 waves | Random slots | Padded | 2 dead |
|---|---|---|---|---|---|---|---|
| All subsets, r=2 | 300 | 2.00 | 2.00 | 2.00 | 2.00 | 1.91 | 1.72 |
| All subsets, r=3 | 2,300 | 3.00 | 2.98 | 2.91 | 2.81 | 2.50 | 2.63 |
| All subsets, r=4 | 12,650 | 3.40 | 2.82 | 2.48 | 2.62 | 1.95 | 2.75 |
| Resolvable, r=3 | 64 | 2.00 | 2.00 | 2.00 | 2.00 | 1.97 | 1.72 |
| Resolvable, r=4 | 216 | 3.00 | 3.00 | 3.00 | 3.00 | 2.85 | 2.62 |
| **Resolvable, r=5** | 625 | 4.00 | **3.99** | 3.94 | 3.88 | 3.53 | 3.57 |
| Resolvable, r=6 | 1,024 | 5.00 | 4.93 | 4.76 | 4.60 | 4.16 | 4.45 |

**Padding loses 12 to 16%** at the useful designs. The papers cut each stream into equal pieces and pad a packet to its
longest. Letting senders send unequal amounts makes a group cost `max(largest want, sum / (g - 1))`. The price is that
every member must know every length before anyone sends, which is one round trip a wave. What the largest want has beyond
the rest then shares a packet with the like from other groups ([sorting](sorting.md#streams-of-unequal-length)).

**Random slots lose 3 to 7%.** The key holds the minute, and a chunk holds one minute's rows, so a batch is a fair
sample only if it gets the same number of chunks from each minute. With a random first slot for each file that number is
Poisson. So a file asks one member of the cell for its slots, and consecutive slots tile the batches. If that member
does not answer, the slot is random, and only gain is lost.

**More batches need fewer waves.** All subsets at r=4 has streams of a few runs each, and gains less than r=3 does.

## What the schedule leaves out

The starting design had each packet name its slices by stream and byte range. At three or four slices of about 6 bytes
that is 1.5% of a full packet, and more when streams are short. But every member already has all the lengths, so each
works out the same schedule, and a packet needs only its wave's tag and its number: 7 bytes. A receiver works out from
the schedule which byte ranges a lost packet held, and asks for those by name.

The digest of each stream travels at its end, inside the XOR, so nobody has to distribute digests. It is seeded with the
stream's name. `wrong_side_information_fails_the_digest_and_is_never_used` gives one box other map output of the same
length, and shows the digest catching it.

## Batches are what is held, not what was planned

A box that is away during a broadcast does not hold its share of that file. A stage therefore splits each batch of the
design by the holders that its chunks really have. The scheduler sees only masks, so these smaller batches code in
smaller groups with no special case. It shows in real runs: after a burst of 350 files on one segment, 625 batches had
become 1,525, and waves gained 3.7 to 3.9 where the model says 3.99.

## Reducing a key on the box that heard it

A chunk's holders are chosen without regard to its origin, so a key is placed by segment and not by box. The origin could
keep its files whole, and reduce the keys that it hears most. This was worked out from the workload's meters on the full
grid, and not built. The figures are the busiest segment's seconds of airtime at r=5.

| A feeder's meters | By segment | By box, reducers kept even | By box, uneven | Busiest reducer, uneven |
|---|---|---|---|---|
| 90% on one segment (`metro`) | 6.0 | 6.0 | 5.7 | 15 times the mean |
| 80% on one box (`local`) | 4.8 | 2.7 | 1.9 | 6.6 times |
| Anywhere (`scattered`) | 27.4 | 27.3 | 27.3 | 3.9 times |

It would save up to 2 s of airtime on one shape and nothing on the others. Every stream would have to leave out its
receiver's own rows, so map output would need each run's origin, and a task's input would no longer be whole batches,
which is what the argument for counting each chunk once rests on.

## The choice

Without `-r`, a cell starts with the design that gains most with r of at most 5 and at most 700 batches. For 25 boxes that
is resolvable r=5. From there it follows what it measures: [Choosing r](choosing-r.md) has the cost of each r, and the
model. With `-r`, a cell takes all subsets if that needs at most 5,000 batches.
