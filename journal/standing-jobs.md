# Standing jobs: working while the window is open

## The problem

0.3.0 did all of a scheduled job after the close, and took 10.2 to 11.3 s on the full grid. Airtime was 78% of that, so tuning could
not help. The SQL is known in advance, and fourteen of a window's fifteen files are there long before the close.

## The design, and what lost

**Caches under the one job path.** A round is the ordinary coded stage over the files so far, whose tasks keep their rows. Later rounds
and the job are *increments*: a stage over only the new files, whose tasks are given to the same boxes. A second engine for streams
would have had its own exactly-once rules. This one has the old two, and adds one: kept work is used only if every object behind it is
in the job's pin. A withdrawn file, a new lookup version or new SQL then needs no code of its own. The comparison fails, and the job runs whole.

**Objects are known by content.** Repair gives an object a new ID and place, but the same digest. The history is a multiset of digests, so
two equal objects count twice.

**Slots, not tokens.** A result for each token would mean 36,000 reduces with a fixed cost each, and results that carry tokens. The low five
bits of a token are already the minute. So a box reduces each touched minute of its whole share at once. The last files touch 4 of 15 minutes
for nearly every feeder, since late rows reach three minutes back. Finer results would save under 1% of the rows (595 of 600 groups).

**Reduce again, not patch.** The main job has exact percentiles and a first-row rule, which a partial state cannot patch without keeping
all rows sorted. Patching was not built, and [later work on the CPU](cpu-at-the-close.md#not-built) says why. Reducing again costs the busiest segment about 3.5 CPU-seconds, and patching could save three quarters of that.

**Proof of absence.** A slot's result stands only if every batch of the new input was asked, and had no row for it. The census is lossy and is never used for this.

**Rows for the own cell: coded in rounds, overheard at the close.** A coded increment of one minute's files took 1.0 to 1.1 s on the quarter grid. The same
files, overheard, took 0.63 s. Overhearing costs every box a map of its whole segment's input, about 1 CPU-second for each minute of a segment. Coded rounds
take 3.2 s of the busiest segment's 22 s of airtime in a window. With `always_overhears` the quarter grid's busiest segment took 17.9 s a window in place of 21.0, all
boxes a tenth less CPU, and the close the same time: 2.12 and 2.19 s against 2.10 and 2.20. So on this workload it is the better design. Coded rounds stay the default because they work whatever the
query and the files, and because they are what rebuilds lost state, which so gets used every minute.

**A late owner gets a stand-in, not a twin.** Two owners from the start double the reduce, on machines whose processors are already the limit. Commit 06a1dd0 has it.
On the quarter grid with 12 faults, the shares took 0.85 and 1.06 s against 0.60 and 0.61, and the busiest segment 15.0 CPU-seconds against 11.6. With a processor for each box the gap would be smaller.

**Other segments' rows are pulled.** Pushing them, merged for each pair of cells, was not built. [Below](#the-full-grids-last-second) is why.

## Following the bottleneck

One machine of 8 cores for each segment, 12 faults, one or two windows for each row. So differences under 0.2 s are noise.

| Change | Grid | Pin | Shares | Output | Close to result |
|---|---|---|---|---|---|
| First version, files 2 s apart: the rounds fell five files behind | quarter | 1.85 | 6.47 | 0.16 | 8.7 |
| Files 3 s apart | quarter | 1.68 | 1.31 | 0.12 | 3.2 |
| Strikes against neighbours; a put watches its last members | quarter | 1.84 | 1.45 | 0.16 | 3.55 |
| The same without faults | quarter | 1.49 | 0.63 | 0.15 | 2.44 |
| An urgent put waits 30 ms for members that it does not need | quarter | 1.80 | 1.37 | 0.14 | 3.4 |
| The same | full | 1.99 | 2.28 | 0.45 | 4.8 |
| A stalling box says so; overheard files are kept for stand-ins | full | 1.81 | 1.90 | 0.36 | 4.2 |
| The same without faults, and with glibc keeping freed pages | full | 1.96 | 0.86 | 0.45 | 3.4 |
| Fewer pings; small results read in batches; a faster parser; copies in memory | full | 2.38 | 2.05 | 0.18 | 4.7 |
| The heap is trimmed from 84% of the budget, not 70%; more room for map output | full | 2.08 | 1.17 | 0.23 | 3.6 |
| All copies on flash again; the median of 20 windows with other faults | full | 1.92 | 1.01 | 0.18 | **3.2** |

**Wrong guess: that airtime would still be the limit.** After the close, the busiest segment's air is busy for 1.9 s. But its 25 boxes and their emulator
use 18 to 22 CPU-seconds, on 8 cores. That alone is 2.3 to 2.7 s. A profile of a lighter segment gave 8.3 CPU-seconds before the pin: 3.3 to parse,
sort and encode, 1.7 for each box to decrypt each broadcast, about 1 to map what is overheard, 0.8 for shards and fsync, 0.7 for the emulator and 0.4 for
two digests. After the pin it gave 4.1, mostly for the reduce. Real boxes have a processor each, and would be bound by the air again.

**Wrong guess: that pings would find a slow box.** A box that runs for 10 ms in every 100 answers each ping within 90 ms. Under load a healthy one may
take 40. Counting strikes found it only after 0.45 to 0.8 s, and meanwhile every stand-in pulled from it. Now a pinged box takes naps of 15 ms, and says if
one took four times as long. It is then found in 0.2 to 0.5 s.

**Pings were themselves a load.** With every server of every pull watched from the start, control traffic took 0.6 s of the leader's segment, and all boxes
waited 0.35 s for that segment's rows. Now a task watches only its last few servers.

**A stand-in took 1.2 to 1.9 s, where its bytes needed 0.15.** Two causes. The caches had a quarter of the memory that I had reckoned with, since scratch space
is only a share of a box's budget. And a stand-in gave the whole window's size for its pull, though it wanted four minutes. So on the heaviest segments it
counted as a large task, with six pulls at a time in short pages.

**Waiting for members at a put.** A put waited 0.3 to 1 s for members that it did not need, because each that is left out costs coding gain. Watching them cut that only to
0.13 to 0.3 s, as each origin had to find the same dead box for itself. The last files are never shuffled with XOR, so their puts now wait 30 ms.

**Memory that is nearly full costs CPU.** With copies in memory and larger caches, boxes sat above the level at which the heap is trimmed. Pages were given back and
cleared again all the time, which took about a quarter of the busiest segment's CPU. And 24 MB for map output was less than the heaviest segments' last rounds, so
every stand-in in the grid waited 1.3 s for those to be mapped again.

**No gain:** keeping freed pages (`M_TRIM_THRESHOLD`), which had saved 16% of the parser's time in a race on one core.

## Faults at the close

The first version met faults that were spread thin. The leader's loss cost 13.4 s, and 12 faults on one segment 9.2 s, or once 34.5 s.
The figures here are of the quarter grid on four machines, two or three windows each.

### A lost leader

The shares' results were only on the leader. Three ways to keep them:

| Way | Cost | Verdict |
|---|---|---|
| Put them in the log | Megabytes a round on 25 voters' flash | No: they are a cache |
| Owners keep their own, and the new leader asks them | Nothing in the window. But 11 owners are lost with the leader, and their stand-ins would reduce all 15 minutes | No: about 1.5 s more at the close, calculated |
| The leader broadcasts a checkpoint to its cell after each round | One multicast a round | **Built** |

A checkpoint has the results and the input that they reflect, so its age cannot matter to the answer. That is why it needs no agreement on which is
the newest. The new leader asks every box what it has, and the same message moves the boxes' leases to it.

One thing had to go: a leader that stepped down told all boxes to forget its state. A paused leader would have woken, and wiped its successor's work.

By itself this took a lost leader from a whole job to 3.6, 3.7 and 4.4 s, where other faults took 2.6 and 3.0 s. Most of the difference was a slowed
leader, which took 1.0 to 1.2 s to hand over.

### Stand-ins

With 12 faults on one segment the shares took 1.8 to 2.5 s. The trace showed a dozen stand-ins, each pulling its old rows from all holders of its cell, half
of which were lost or about to be. Each lost holder cost a watch and a second pull, up to four deep, and 1.5% of the batches had to be rebuilt from shards.
Even a lone stand-in asked about 100 boxes across the grid, and so always met some stragglers.

Yet every box had heard all those rows. It only kept too few of them, and used them only for its own cell. Now the leader notes which slots each round's files had
rows in, so a stand-in knows that it needs only the last three rounds. It asks one member of each cell for those, and in its own cell that is itself.
This also replaced a per-unit memory of slots on every holder.

| | All 12 on one segment | Shares |
|---|---|---|
| Pulls from holders | 3.7, 3.9, 4.3 s | 1.8 to 2.5 s |
| From what was overheard | 2.5, 3.2 s | 0.7 and 1.1 s |

**Wrong guess: that mapped files are as large as their chunks.** They are a fifth larger, as the heads of runs are unpacked. Four minutes of them overran the 160 MiB
for rows, the owners' rows spilled and were dropped, and nearly every owner had to gather again. Rows now have 192 MiB, and caches yield before anything spills.

### Faults shortly before the close

A round that loses an owner deals its keys anew, and shuffles their whole window with XOR. That takes seconds, and if the close cut it short, the rest of the round was lost with it.
So when less time is left than twice what the window's rounds have taken so far, a round uses stand-ins as a job does.

With that, and a pause between rounds that cannot outlast the window, the quarter grid's ordinary day gave its provisional result after 2.5 and 2.6 s.

## The full grid's last second

The quarter grid hid what grows with the number of cells. Drawing each of the 16 segments from the close to the commit showed three things.

1. **Every owner waited 0.35 s for its rows, with idle processors, and then reduced for 0.4 s, with idle air.** The pulls are bound by airtime: a tenth of
   the last files leaves each segment, and as much comes in. Fair sharing makes them all end together.
2. **The leader's segment was the last to deliver its files, though it was not the busiest.** Copying 800 listings and receipts to 24 voters takes 0.35 s of its air.
3. **The leader's own queue made it accuse its neighbours.** It sent each of 400 owners the stage's spec and manifest, 3 kB. Its pings waited behind those, and in one
   window it asked for 50 stand-ins in its own healthy cell. Meanwhile boxes that were pulled from before their own request had come asked it for the same bytes again.

| Change | Pin | Shares | Close to result |
|---|---|---|---|
| With stand-ins from overheard rows, and the first savings of CPU | 1.64, 1.75 | 1.18, 1.03 | 3.12, 3.16 |
| More savings of CPU; puts keep their holders | 1.52, 1.56 | 0.98, 0.97 | 2.80, 2.89 |
| Late rows first; one multicast introduces the stage to a cell; a strike needs a neighbour's later answer | 1.75, 1.56 | 0.78, 0.85 | 2.80, 2.74 |
| The leader moves to a quiet segment | 1.49, 1.66 | 0.80, 0.86 | 2.65, 2.89 |

Each row is two windows. The leader was on another segment in each, which moves the pin by up to 0.2 s. The move itself does not show in so few:
the pin then waited for two slower machines. It took the busiest air after the close from 1.96 to 1.67 s, and that of the whole window from 27.9 to 24.6 s.

**Late rows first.** Three of the four touched minutes get only late rows, 3% of the bytes, yet they are three quarters of the reduce. So an owner pulls twice: the slots that the history
has already, and the rest. The first answers fit in a frame or two and are there after 0.11 s, so those minutes are reduced while the new one travels.

**Pushing other segments' rows before the pin** would use the 0.3 to 0.7 s for which most segments are idle by then. But the result waits for the busiest segment, whose air is full until the pin.
There the same 0.25 s would only move ahead of it, and it is now hidden behind the reduce. So it was calculated, and not built.

## Files that the design had not met

An outside comparison with one-off jobs, on one segment of 25 boxes with 1e8 rows, found three cliffs.

- **Overhearing is cheap only if the map passes runs on as they are.** That was judged from the plan. But it depends on the file too: in a backlog with a few rows of each minute,
  a run's head does not settle its minute. Every box then decoded every file, 200 CPU-seconds in all, and the window took 26 s against 8.5 as a one-off job. A box now asks the engine
  first, and decodes at most 1 MiB between two rounds. Beyond that the job takes a coded wave. That gave 11 to 13 s against 9 to 11.
- **Busy is not slow.** In that wave every owner was short of processor, and 57 stand-ins were asked, each of which pulled its rows without XOR. Pings now ask for a stand-in only where it is cheap.
- **A provisional job can cost the final one time.** One stall of 60 ms made a box slow, and if it was the last to deliver, the grace ended. On busy machines that cost a second in 4 of 16 windows.
  A box must now straggle twice, 0.3 s apart, with no file delivered between.

With 2,000 boxes on too few processors, every leader stalled under its first round and handed over, 30 times in 140 s, so no round ever ended. Hand-overs now stop after five in half a minute.

With all of a window's files at the close, four windows took 15.0 to 21.4 s, and four one-off jobs 15.1 to 17.7 s. The medians are alike. In three of the four a provisional job still ran first,
when the grace ended with a few boxes at work.

Of 175 queries of the tests and recipes, on 2 x 4 boxes with 4e6 readings, a scheduled job took 0.47 of the one-off's time at the median. Those that looked slower were timed again alone. The worst was then 1.09, and
1.2 for one revision whose one-off itself varied from 0.5 to 1.3 s. One feeder with 40% of the rows gave 0.29, one feeder-minute with 40% gave 0.89, and the backlog 0.93.

## What is left

- Three quarters of the reduce at the close is for minutes that get only late rows. [Patching them](cpu-at-the-close.md) would save about 0.25 s.
- From the pin to the owners' first rows is 0.2 s: a log entry, the plan, 400 requests from one core, and a round of pulls. The output takes 0.18 s more.
- Every owner asked every cell twice, which [stopped 2,000 boxes](larger-loads.md). [Exchange by cell](exchange-by-cell.md) followed.
- A checkpoint is sent whole after each round, though only four minutes of it change.

## Many corrections in the last file

A quarter of a window's rows came in the last file, and corrected every minute. Such a file is stored meter by meter, so the map must decode it, and boxes did that for only 1 MiB of what they overheard.
The rest made a second trip: 37 MB delivered on 2 x 25 boxes at 20 Mbit/s, and 21 s of the busiest segment's air after the close, of which the files' own broadcasts took 5.8.

The limit was chosen at 200 Mbit/s. At 20, a box decodes files as fast as it hears them. So on a thin link, the first schedule now decodes all that comes after the close. The air fell to 8.9 s, and 10.0 at worst in three windows,
and all boxes' processor time stayed at about 76 s. After the last acknowledgement the result took 6.3 s, and 6.9 at worst, for 26 and 30. The machine had four times its cores of other work, so what was left beside the broadcasts was mostly stand-ins for starved owners.
Storing such files by feeder and minute would save the decoding too, but changes every file's layout by a guess, and was not tried.
