# The first runs on 2,000 boxes

## The question that one machine leaves

On 32 cores, 1,000 boxes with almost no input took 13 s, and 11 of them passed before the last acknowledgement, with every core busy. So one machine cannot say whether the protocol or the processors are the limit,
and it has no memory for 2,000 boxes with their input. The simulator has infinitely fast processors and no SQL, and with whole boxes it took five minutes for one round of 80 x 25.

**Do 80 x 25 real boxes at 20 Mbit/s give the right bytes within 4 s of the close, with 60 faults, and which step is the longest?**

A box is taken to have a third of a core. 40 machines of 8 cores give it half of that, and 20 would give it a quarter, which would measure the machines again. So the runs use 40.
They are virtual, and each time a few lost 20 to 50% of their time to other guests. That makes two whole segments slow at once, which no test on one machine had done.

`XORCAST_LOG=xorcast_net::pump=trace` logs the service and size of each request and reply. The bytes below are sums of those.

## First run: no result

A round lost a few owners on slow machines, and fell back on the ordinary stage. About 25 leaders followed each other, and two minutes after the close there was no result.
I first blamed the leader's processor. Profiles showed it idle: its segment's air was full. Four things grew with the grid, and the last three began just when work was late. Their sizes are calculated.

| What | Cost at 80 x 25 | Now |
|---|---|---|
| Before a stage, the leader asks every box which copies it lacks | 6 MB of control on its segment | One question for each cell, through a relay: 0.24 MB |
| A late job has every keeper confirm its packs, and so does a new leader | 6.7 MB for each window | One question for each segment, which names each object once: 0.4 MB measured |
| A sounding times every route | 1.3 MB of control on *every* segment, within 0.8 s. It could not succeed, so it called sound segments poor, and came again | Six routes a segment: 0.1 MB |
| A leader that stalls hands over, and its successor hands back, since that segment is quieter | Each change begins the round again | The lead moves for that reason only while a window's first files come |

Putting the log's heartbeats ahead of other control traffic would have kept the leader, and left the air as full. It was not built.

## Second run: right, in 36 s

Its question: **which services still fill the leader's air?** None did. The four changes were not measured apart.

The pin came 4.1 s after the close. Half of the cells had most of their shares 3.4 s later, but the job took 31 s. All waited for three cells on the two slowest machines.
Every box there reported stalls, so each of 79 importers and 69 stand-ins gave up one server after another, split its batches among the rest, and at last had them rebuilt from shards.
One segment got 2,000 pulls and 5,000 pings a second. Of 37,000 late pulls, 27,000 were for those three cells, and 23,000 were second or later tries.

Stand-ins already had a budget, for the same reason. Pulls now have one too (`job/src/worker/suspects.rs`): the more cells there are, the fewer servers of one cell a task passes over.

## Third run: 9.0 s

Its question: **with that budget, what does the job wait for when some machines are slow?**

For nothing in particular: the pin came at 3.1 s, the shares took 3.5 s and the output 0.9. Late pulls fell to 6,700. But the slowest machine lost only 22% of its time, against 42% before, so some of the gain is luck.

The result reached its client 0.9 s after the commit, in both runs. The leader was just then sending every cell its new manifest, 1.2 MB in all, as control. That now goes as bulk.

## Last runs

Their question: **what are the worst windows, with the leader struck too, and in a storm?** [A later page](figures-of-0.4.0-to-0.7.0.md) has the figures. They are bad.

- A run of two windows was lost. Its first job ended within 16 s of the pin, but the benchmark's machines then swapped their figures through the grid, and one timed out. Those reads take 2 MB each from the leader.
- With the leader struck, the window had five leaders and 12 jobs in 90 s, and none became final. Two of those leaders stopped hearing their voters. Soundings blamed a changing set of segments, so each job left out other files, and was overtaken by the next.
- The return from a storm showed the same, with a new leader every few seconds.

My reading, which I have not tested, is that once a job is late, the search for poor segments keeps it late. [After a storm](after-a-storm.md) found that on 300 boxes too. It needs a way to tell a full segment from a lossy one, and a job that leaves a file out should keep the rounds' work.
Neither is built.
