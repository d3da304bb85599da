# The way to the pin

## The problem

On 2,000 boxes a usual segment had its last files 1.3 s after the close, and the log had them at 3.2 s. On 400 boxes that step took 0.2 s.
The aim was a pin, and orders, within 0.3 s of the last file.

One window at d5fd2229 was profiled with stacks. Four segments were dark in it.

| From the close to the result, on the leader | Seconds | Of which |
|---|---|---|
| The thread of the log and the jobs | 2.8 | Applying 1.0, the allocator 0.55 besides, Raft 0.35, the job 0.12, walks over the grid for a segment's boxes 0.08, the roll call 0.07 |
| The scheduler's thread | 1.8 | Judging 30,000 files against the dark segments 0.7, listing who owes 0.4 |
| Planning | 0.5 | Unpacking the job's input, and waiting for the allocator's lock |

Receipts left their gatherers together at 0.8 s, and were answered at 1.7. Of 2,499 commands that took over 1.5 s, 1,211 had gone through a second gatherer, some after 0.1 s.
The job was submitted at 7.3 s, and its orders went at 7.9.

## Applying

Each command unpacked, encoded and compressed its source's block of 15 files. Each of 25 voters did that 4,000 times, which is more than all else that a box does at a close.

| Option | Outcome |
|---|---|
| Keep each source's newest block unpacked | Taken. A changed file is copied alone, and a block is packed when its source begins the next |
| Keep it encoded, and only skip the compressor | Not built. The compressor was a fifth of the time |
| Put off packing by a new rule | Not needed. The one rule that reads a packed length is decided by a bound, and by packing if that is near. So 0.8.0's logs give the same bytes |
| Let followers apply only after the close | Not built. An election just after the close would then pay for it. They [rest](#on-2000-real-boxes) instead |

A window's notes, blocks and vouchers are now shared with the scheduler's copy too. The first write after each look used to copy them whole.

`crates/schedule/tests/close.rs` has 2,000 sources with 15 files each, and a look after every 40 commands. These are three windows of each, run side by side on a busy machine. The states had the same digest.

| | Before | After |
|---|---|---|
| The 4,000 commands of a close | 0.53 to 0.80 s | 0.28 to 0.32 s |
| The 28,000 files before it | 1.5 to 2.0 s | 0.6 to 0.8 s |
| Listing the job's input | 0.08 to 0.14 s | 0.06 s |

**It costs a voter up to 48 MiB,** by an estimate for each file. 400 sources take a fifth of that. Beyond the limit, blocks are packed as before.

The wrong guess was that this would leave a tenth. With the block unpacked and nothing else changed, a close still took over half of its time: 45 MB of small allocations miss the cache, where a packed block does not.
The rest came from copying no block to look for a refused twin, and from keeping the bound up to date. What is left is mostly a receipt's 15 edits, and searches in the index of digests.

The test fails if a command allocates 15% more on twice the sources, or over 80 kB. It takes 68. It was not run against the old code in that form.

## The scheduler

These were not timed apart.

- A segment's boxes and a box's segment are looked up, where each took a walk or a search. So is a box's nearest witness, for which every file and receipt sorted the grid.
- While a segment is dark or poor, the verdict on a window copied all its files at each change. It now copies only those that are not plainly sound.
- A look lists who owes once, and not twice. Around a close it follows a change at once, after a rest of four times its own length.

## Gatherers

A box left its gatherer when that *straggled*, which a box does as soon as it has had a stall of 45 ms. At a close on a crowded host they all have.
Each further gatherer sent its own batches to 24 voters, and the leader applied the commands twice.

Now a box leaves only a gatherer that is silent while the next ones answer. That replaces the count of stragglers, and the growing waits.

| Tried | Outcome |
|---|---|
| Pings that the gatherer's tasks answer, with 60 ms between them | A dead gatherer cost 0.47 s, where a test allows 0.4 |
| Pings that its link's thread answers, with 30 ms | Taken. After 0.8 s its tasks must answer, so that a box that hangs is still left |
| Still pass over up to two boxes that other work has found straggling | 101, 100 and 97 batches, against 81, 98 and 89 without. On a starved segment the first to straggle is the gatherer itself |

Those counts are of `main-job --segments 16 --files 3 --file-gap 6 --spools --cores 0.16 --faults 3% --starved 2 --starved-share 0.2`, seeds 1 to 3. Before, they were 104, 105 and 117.
From the last put to the pin took 0.25, 0.28 and 0.27 s before, and 0.04, 0.26 and 0.37 with the first kind of ping. So the simulator shows no gain in time: its starved boxes are slow, and do not stall.

A receipt now waits half as long for its file: 0.4 s on 2,000 boxes. It seldom met it there anyway, and the leader should be done with the receipts when the files come.

## A starved leader

A leader offered the lead if five naps in a row ended 40 ms late. A box that runs for 17 ms in every 50 never has such a nap, and kept the lead. Now the lateness of twelve naps is added up, and a successor must show far less.

On 12 x 25 real boxes, a starved leader that kept the lead sent its orders 0.65 s after the last file was overheard. Sound ones took 0.25 to 0.41 s. **The new rule has a unit test, and was not timed.**

## On 2,000 real boxes

Three windows ran at f5dde6bb, which has the changes to applying and to the scheduler, and none of the rest. The machines were other ones, and no segment was dark. Each window had one job.

| Seconds | d5fd2229 | f5dde6bb |
|---|---|---|
| A usual segment, from overheard to acknowledged | 1.9, at 1f5c3e4b | 1.3, in the first window |
| From the last file overheard to the pin | | 0.76, likewise |
| From the pin until the coordinator gives its orders | 0.58 | 0.26, 0.25, and 0.52 under a new leader |
| The leader's main thread | 2.8 | 1.6, in the first window |
| Of that, applying | 1.0 | About 0.8, as a mean |

**So the aim is missed, and applying gained far less than in the test.** Two causes showed:

- The benchmark has a table for each window. The table with most unpacked blocks gave way, so the idle one kept half of the room, and packing and unpacking came back as a tenth of the thread. Now the idlest gives way.
- A voter on a starved host applied for 1.2 s, and waited 3.1 s for its processor. On one machine, a starved segment's voters were the last to store their own files, by over a second.
  A follower now rests after each batch for four times as long as that took, while it hears its leader. Once the leader has been silent for two heartbeats it catches up, which is before an election ends.

Applying also yields every 10 ms, where it ran for 32 batches. **These three have not run on real processes.** The first two have unit tests. In simulated time, applying takes none, so the simulator shows nothing of them.

## What is left

- **The job's input still takes time in proportion to the grid,** once for each job and round: 0.06 s on the planning thread in the test, 0.13 to 0.4 s on the large grid, and two copies of 30,000 objects on the log's. An order needs only each segment's digest and its new files.
- A look walks all sources, in about 2 ms on the scheduler's thread. The roll call does so five times a second on the log's, in about 1.5 ms.
- **The log's share of the leader's air is not smaller.** On 80 simulated segments with the leader struck, the new leader's segment carried 1.5 MB for the log in the 4.6 s to the result, which is 0.6 s. Appends and heartbeats were 0.55 MB, and the gatherers' copies 0.53.
- In that run a new leader served 0.48 s after the strike, and pinned 0.7 s later. The result came at 4.6 s.
