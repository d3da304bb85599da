# Where a thin link's air goes

**Chosen:** boxes map what they overhear through a filter too, a task's output waits for its relay, and rounds do without XOR while files need the air.

## How it was measured

The fleet grid has 4 x 25 boxes, 26 million rows and 20 Mbit/s. Figures marked *simulated* are of whole boxes with real SQL on the in-memory network, where each piece of work
cost its thread's CPU time on the simulated clock. That rig took longer than a real window, and was not kept. Each figure is of one window.

| With 12 faults, on an idle machine | Before | Floor | The gap |
|---|---|---|---|
| Voltage steps, whose key has no time | 5.7 s | 2 s | 2.5 s of uncoded air, in which stand-ins pulled 11 MB |
| Load by transformer, with 900,000 rows out | 14.5 s | 5 s | The output took 8.3 s of air, where its bytes need 5.2 |
| The main job at 5 Mbit/s | No result 40 s after the close | 5 s | Rounds and files took the air from each other |

## Lost rows

A stand-in for a key without a time needs all of its share's rows. Nine in ten of those were broadcast in its own cell, but a query with a `WHERE` kept nothing that it overheard.

| Option | Air for three lost owners of a cell, as a share of their rows | Verdict |
|---|---|---|
| Pull from the holders | 0.8 | As it was |
| One wave for all stand-ins, with XOR | 0.4 at best, and 0.8 for one owner, calculated | Not built. The first stand-in would also wait until the last fault is known |
| **Keep the overheard files** | 0.1, which is the other cells' part | It also spares the last files their wave |

A filter that keeps four rows in five was already left to the reducer. But judging that decoded every column of a sample, and a round's sample is all of its input, as a batch has one chunk.
So this query's rounds mapped for 19.7 CPU-seconds on two segments, and those of one without a filter for 3.9 (simulated). The sample now has only the columns that the filter tests.
Where a filter drops more, the delegate sees that from its own files, and the job goes to a wave at once.

| 2 x 25 boxes, 6 faults: seconds of air after the close | Uncoded | Coded |
|---|---|---|
| Before, simulated | 2.15 | 0.30 |
| After, with real processes and other boxes struck | 0.42 | 0 |

Two further changes save this query CPU, and were not timed by themselves. `lag` and `lead` no longer call DataFusion for each meter. And where a key has no time, rounds stop reducing
once a share has 256 KiB, since the next file would make that stale.

## Top-ups for an output

Each byte of an output is multicast near its task, crosses to a relay, and is multicast there. All tasks do so at once, and the crossing queues longest. A put judged its far keepers by
how soon the near ones had answered, and sent a copy each to four or five others. It did the same when the relay was dead. That came to 63 copies and 8 MB, for an output of about 6.5 MB.

A test of the vault has all of 2 x 25 simulated boxes store an output at once. The figures are its air over its bytes, which with headers is 4.2 at least.

| Each with those above it | No faults | Six boxes have just died |
|---|---|---|
| Before | 4.74 | 7.98 |
| A task's put gives its relay the time to queue | 4.30 | 7.37 |
| A large put tries a second relay | 4.30 | 6.98 |
| A relay's patience starts at the first pack that is kept | 4.30 | 5.11 |

**Wrong guess: that dead relays were the main cost.** Most came from a relay that took its failed call to a dead box for the first answer, and gave up on the others before its multicast had left.

## Rounds and files

At 5 Mbit/s with files 14 s apart, the first delivery was safe after 9.6 s. The second met a round, and took 15 s, while the round was still unfinished after 12.7 s (simulated).
A file that overlaps its box's last one also goes with all its names, which is 60% more. So a backlog feeds itself.

| Option | Verdict |
|---|---|
| Files go first on the link | Not built. It changes who waits, and there is no less to send |
| Put rounds off | The job would then have their work |
| **Such rounds use what was overheard** | Only other cells' rows travel. The report then shows less saved by XOR, and less sent |

## What bounds the main job

| On the busiest segment, simulated | Seconds |
|---|---|
| Parsing, and a place in the design | 0.2 |
| Air for the last files | 1.0 |
| Air for other cells' rows: 0.3 for the new ones, and the rest for stand-ins and second asks | 0.5 to 0.7 |
| Air for control, or twice as much on the leader's segment | 0.35 |
| The output and the commit | 0.15 |

That is 2.2 s or more with the air never idle, so 2 s needs fewer bytes, such as [values coded against the last minute](sparse-rows.md#coding-against-the-last-minute).
Likewise a window's broadcasts take about 14 s of air, its coded rounds 6 and other cells' rows 4, which is 24 s before any control traffic.

In a profile of a window, 47% of the samples were in the kernel, mostly waking threads. The link's thread had 29%, and all work on rows about a third. So the aim of 120 CPU-seconds is
about what the rows alone take now.

| Idea | Why it was dropped unbuilt |
|---|---|
| Wake boxes less often during a broadcast | All 25 send at once, and each needs the others' claims within 3 ms |
| Broadcast the last files one after another, so that work on them overlaps the air | We guessed that they all end together. They differ in size, and end over more than a second as it is |

## At 1 Mbit/s

One segment of 25 boxes with 430,000 meters, with files 30 s apart, had 49 files waiting at the close. An object that overlapped its box's last one went with all its names,
so files took 340 s of air where 262 would do. Under 50 Mbit/s, objects now wait their turn with the roster. A live file never waits for a backlog, which yields to other traffic.
In a test of four objects at once, the air fell from 0.94 times their size to under 0.6. That overloaded run was not repeated.

Receivers could have put objects in order instead, and nobody would wait. But an older box would then be out of step, and cost a pack each time.

| Simulated: each box stores a last file, 1.1 MB in all | Seconds | Keepers, of 625 | Verdict |
|---|---|---|---|
| As it was | 15.2 | 616 | |
| Polls wait four times as long, and the grace five | 15.4 | 613 | Dropped |
| **Under 5 Mbit/s, nobody pings the last members** | 14.1 | 625 | |

At the true pace no files overlap, and two windows of 3 minutes took 33.2 and 33.4 s, against 36.6 and 33.6. The aim of 28 s was missed: files take 18.4 s of air after the close, and control 11.6.
In the simulator half of that control is the leader's calls to its 24 voters.

**Wrong guess: that the log's batches were too small.** With batches two to six times as far apart, the simulated window took 36 to 55 s against 30, and the log made more calls. Those files were pushed, which takes reads.
Files from a spool take none, and were not tried so.

## What is above the floor

These are real processes of 6089583b, at the true pace with windows of 2 or 3 minutes and 430,000 meters on the mean segment. The machine's load was 130 to 560, which changes the times more than the air.
Each row has another seed, and at 5 Mbit/s the busier segment had half as many rows again.

| Grid, Mbit/s, faults | To the result, s | Aim | Air after the close: files | Control | Other cells' rows and stand-ins |
|---|---|---|---|---|---|
| 1 x 25, 1, none | 28.7, 28.8 | 28 | 18.2 | 8.1 | 0 |
| 2 x 25, 1, none | 80, 43. The run was stopped, so these answers were not checked | 28 | | | |
| 2 x 25, 2, none | 18.7, 17.8, 19.2 | 14 | 8.9 | 5.6 | 2.0 |
| 2 x 25, 5, six | 10.6, 11.3, 11.6 | 6 | 5.9 | 2.5 | 1.5 |

All aims are missed. The air is busy for nine tenths of the wait, and **control is 1.0 to 1.6 MB after the close, whatever the share.** `xorcast-sim main-job --segments 1 --files 3 --file-gap 60 --windows 2 --mbit 1 --spools` names it:

| Control after the close | Seconds at 1 Mbit/s | What would shrink it. None was built |
|---|---|---|
| The log's entries and heartbeats, in 1,735 calls to 24 voters | 4.0 | One multicast for the leader's own segment |
| Claims of slots | 1.4 | Longer slots |
| The audit of each file's packs | 0.8 | |
| Roll calls and pings | 0.9 | |
| All else | 2.2 | |

Two segments at 1 Mbit/s fall off a cliff that one does not. A round began on the first small file, and waited 17 to 26 s behind the others. The next took 52 to 62 s, and no further one ended before the close.
So the job had two minutes' rows to exchange, which took 13 and 45 s.
