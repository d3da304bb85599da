# Borrowing: one shuffle for many queries

## The problem

Each schedule had rounds and kept rows of its own. We set nine more schedules by feeder and minute beside the main job (`bench --preset ten-schedules`),
five that drop duplicates and four that combine. The busiest segment's airtime for a window went from 24 s to **201 s**, and the main job's result came after
12.8 s, not 2.8. That is worse than ten times the shuffle. The later schedules' rounds probably evicted each other's rows and the first one's, since 166 s of it were uncoded pulls.

The floor is the airtime of one schedule, plus 0.01 s for each further result.

## The options

| Option | Verdict |
|---|---|
| Plan all schedules as one stage with many outputs | Not built. One query's error, or a change of its SQL, would reach the others. And a one-off query could not join |
| One standing stage with a result table for each schedule | Not built. Every round would reduce for all ten, which is ten times the CPU in the first schedule's way. Each would also have to agree with the others on a pin |
| A fingerprint of the map, and share where two are equal | It matches too little. A query that combines has another map, and so has one that reads fewer columns |
| **Plan the second query from the first one's map** | The maps are then the same by construction. The borrower reads the lender's shares and changes nothing |

The planner takes the lender's map at the first operator that needs rows together, if the lender's key brings them together
(`query/src/cut/borrow.rs`). The borrower's filters and aggregates move to the reduce. Since both stages have the same streams, stand-ins, pulls of lost rows and the
ordinary stage all work as they did, with either query's engine.

Plans compare their leaves by name. That would have taken a join with one lookup for a join with another, so leaves are compared by what they read.

At first a borrower had no results from rounds, and reduced all 15 minutes after the close. That took it 1.3 to 3.8 s, one schedule after another. It was chosen because it cost
the first schedule nothing, and each row was reduced once and not four times. It has [rounds](#rounds-for-borrowers) now.

## Results

Four machines of 8 cores, 4 x 25 boxes, 6.1e8 rows, no faults. The hosts took up to 40% of some machines' CPU time in the third row, and under 15% in the others.

| | Windows | Airtime on the busiest segment | First result | Last result | CPU s |
|---|---|---|---|---|---|
| One schedule | 2 | 24.4 s | 2.82, 2.86 s | | 920 |
| Ten, each for itself | 1 | 200.6 s | 12.8 s | 188 s | 4,270 |
| Ten that borrow, with a job's usual stand-ins | 2 | 26.6, 37.8 s | 3.51, 3.61 s | 31, 51 s | 1,890 |
| **Ten that borrow, with stand-ins only for owners that are down or far behind** | 2 | **26.4 s** | 2.79, 4.72 s | 22, 23 s | 1,300 |
| One schedule, then two one-off queries | 2 | 24.4 s | 2.80, 2.93 s | 6.8 s | 940 |

In the window of 4.72 s, a provisional job that lacked one box ran first. Windows with one schedule did that too.

**Wrong guess: that a job's hedging would suit a borrower.** A stand-in at the close needs four minutes of a share, and mostly has them from what it overheard. A borrower's needs
all 15 MB. On busy machines one job asked 159 stand-ins.

The 2 s that remain are probably the second schedule's first round, which begins before there is a lender, and the earlier minutes of shares that moved at the close.

## Rounds for borrowers

On an idle machine of 32 cores, the last of ten results came after 13.2 s, and the first after 1.9. Each borrower took 35 CPU-seconds, so the processors were the limit.

| A borrower's round reduces | Each row is reduced | Minutes left for the close |
|---|---|---|
| Nothing | Once | 15 |
| Every minute that has new rows, as the lender's does | Four times | 4 |
| **Those, but for the newest three** | Once | 4 |

Rows that come over three minutes late only make their minute stale again. The borrower notes a digest of the lender's history, and starts afresh if the present one does not begin with that.
Its results are in no checkpoint, so a new leader's first round makes them again.

## What is left

- A borrower whose pin lacks a file that the lender has since taken in runs whole.
- A lender must keep whole runs. One with a `WHERE`, or one that combines, lends nothing. Nor does a lookup that two queries spell differently.
- The reduce decodes all of the lender's columns, even those that the borrower does not read.
