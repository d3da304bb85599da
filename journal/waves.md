# Waves, pulls and stragglers

## The problem

One dead member leaves its groups' packets useless, one dead reducer loses its keys, and an exporter can die half way
through. The starting design met each with a mechanism of its own: regrouping inside a shuffle, a lead with state for
each cell, pushed exports with heirs. Each would have needed its own argument that every chunk counts once.

## What was built instead

Two general mechanisms, and one argument for each.

- **A wave is a small, whole shuffle** among the boxes that are ready for it. Regrouping is just the next wave. A lost
  task's keys go back to a pool and are dealt over everyone, so they are coded again. The lead of a wave keeps nothing
  that another member would need to take over.
- **Whatever packets did not bring, the reducer pulls.** Any box can answer for any batch, if need be from shards. Rows
  from other segments are pulled the same way. A set of batches comes whole from one server or is split afresh, so a
  half-finished export is simply dropped.

Keys are 32-bit tokens, and a task is a list of token ranges. A pull names its ranges, so no table of keys has to reach
400 boxes. The limit is that ranges cost airtime in every pull: only the heaviest 256 keys for each reducer are placed by
locality, and a query keyed by meter is hashed across segments.

## What went wrong, in order

Times are for the main job with the warm clock, on machines of 8 cores, one for each segment.

| Step | Quarter grid | Full grid | What it showed |
|---|---|---|---|
| DataFusion's own reduce | 179.6 s | | See [reduce operators](reduce-operators.md) |
| Our reduce. Senders get twice the median time, plus 0.6 s | 20.4, 21.1 s | | A collapse, below |
| Senders get 3 s more | 11.9 to 13.7 s | | The segment idled for a third of the shuffle |
| Waves begin in turn | 10.8 to 12.0 s | 16.3 to 18.5 s, with faults | Two waves still ended together |
| A member leaves the air to a wave until it ends | | 12.8 to 15.1 s | |

**The collapse.** Some healthy senders always take half as long again as the median. Giving up on them made their
receivers repair without XOR, at four times the airtime, which slowed the next wave's senders in turn. Only 62% of the
scheduled bytes were decoded. The first guess was that the link lost packets. The emulator's count of coded bytes, well
under what was scheduled, showed that they had never been sent.

**Patience then cost too much.** With 3 s of grace, one box at a tenth of its speed held a wave for 5 s. Reducers that
asked it for repairs were taken for stragglers, 11 at once, and one run took 22.6 s. The rule now depends on how many
lag: giving up on a few senders is cheap, and on many is not. The same goes for reducers. If over a fifth of a wave is
late, they are more likely waiting for one source than slow themselves.

**Waves that end together.** Two waves are under way, so that one is built while the other is sent. At first both began
at once under different leads, and each lead heard its own first. Beginning them in turn fixed the order but not the
symptom: the link shares airtime by box, so boxes that had finished went on to the next wave and held back the last
senders of this one. On the busiest segment three quarters of the reduce then began 7.8 s into the job, and 3.5 s of it
was left when the air fell silent. Now a box that has sent its part waits up to 0.4 s for the wave to end, and starts its
next pulls only with its next packets. The lag was later traced to the link, which now puts the older
wave first itself, and the wait is gone ([flow control](flow-control.md)).

**A box that comes back is a hazard.** Runs with faults showed up to 200 MB of repair airtime for 10 MB of repairs. Slow
boxes were the first suspect, and runs with only slow boxes cleared them. Logging showed that boxes which had been cut
off found every holder gone, chose themselves as the spare, and rebuilt whole cells once they were back, during the next
job. A reducer now asks the coordinator before a rebuild that its wave did not foresee.

**A benched reducer that was innocent.** A task that failed because its input was out of reach benched its box, so an
attempt took 45 s to give up. Only a box's own failure benches it now.

## Waiting for more boxes, or starting at once

The unified framework trades latency for load: start with the first q boxes, and gain less. Here the choice is made for
each wave, so a box that is left out costs one wave and not the job. [Latency and load](latency-and-load.md) has the
measured curve beside its formula, and this policy against waiting for all.

## Keeping work when the coordinator is lost

A wave ends by itself once it has begun, and a box keeps its results until the job is released. A new coordinator's first
request waits briefly for tasks that are still running, and takes every result that overlaps no other. In one run the
leader was struck late in the shuffle, and its successor adopted 392 tasks and ran 38.

## Asking twice on a busy segment

A task asks another holder when none of its pulls has moved for half a second. Without locality, each task has dozens of
long pulls that share the air and end together, so nearly all were asked for twice: the busiest segment carried 1,030 MB
where about 630 were due, and the full grid took 48 s. A task with more than five pulls under way now waits 16 times as
long. Dead boxes do not depend on this, because calls to them fail. That gave 745 MB and 39 s.

A sort showed a similar loop. Storing its output slowed the senders, they were benched, and their batches were rebuilt:
1,654 MB of repair for 301 MB of coded packets. A holder on the bench is now asked before any rebuild.
That halved the repair, to 890 MB, and the sort went from 281 to 217 s. [Sorting](sorting.md) has the cure.

## Small tasks on a large grid

An almost empty job on 1,000 boxes went from 1.1 to 2.2 s during work on 0.2.0, and the first guess was a busy machine. It was
11f9791. So that pulls overlap the map, a first wave asks each box of every other cell for the share that it has already
mapped. Here that was 119 tasks asking 975 boxes each, for about a byte a pull. A task of up to 128 KiB has next to no map to
wait for, and now asks one holder in r again (a61c76e).

`xorcast bench --preset thousand --repeats 5`, medians, one after the other on one shared machine of 32 cores with the data in
memory:

| | Boxes | Seconds | CPU-seconds | Airtime of pulls, MB |
|---|---|---|---|---|
| 0.2.0 | 1,000 | 2.21 | 47.2 | 61.6 |
| a61c76e | 1,000 | 1.19 | 22.5 | 13.0 |
| a61c76e, `--segments 20` | 500 | 0.68 | 12.3 | 5.8 |
| a61c76e, `--segments 10` | 250 | 0.35 | 5.1 | 2.7 |

So the cost now grows as the boxes do, at about 22 ms of CPU each, and the seconds are that CPU over one machine's cores. Every
cell with work still has a task that asks every other cell, which is quadratic in the cells, and is not yet felt at 40.

## What a wave says about itself

| Was | Is |
|---|---|
| Every holder gave the lead the length of each of its streams. With 4,368 batches that was 480 kB a wave (calculated), beside 21 MB of packets | A batch's first holder gives them, and every member a digest of all that it holds (968055a). If a first holder is late or a digest differs, the lead asks everyone for everything, which costs a round trip |
| The lead built the whole schedule on its network thread, for two totals | The first member to have the schedule gives them in its answer to `Go` (3f6aa66). Putting them in the answer to `Drain` was not built: a stage can end before its last wave's end is reported |
| The lead ended its wave, and the coordinator had it do so again | The coordinator's request waits for the ending that is under way. Any other member still starts one afresh |
