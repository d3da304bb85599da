# Exchange by cell

## The problem

On 80 segments of 20 Mbit/s the last files' broadcast takes about 2 s, and the result is due after 4. The work after the pin had three parts that grew with the grid:

- The leader called every owner, pinged every owner, and answered every box's lease.
- Every owner pulled from every other cell, twice.
- All results came to the leader, and the whole output left from there.

`cargo run --release -p xorcast-job --example scale` counts them. It runs the vault and the jobs on the simulated network, with the real protocol and the toy engine, and checks the answer.
It has no log, and its processors are infinitely fast. The old design melted down in it at 16 segments, with no faults: pings queued behind pulls, so owners seemed late, and 499 stand-ins
made them later still. The close took 10.5 s and 24 MB of the leader's segment. At 40 segments it did not end within the six minutes that the run was given.

## The floor

A segment has 437,000 rows a minute, of which 44,000 belong elsewhere, and as many come in. At 12 bytes a row that is 0.53 MB each way, or **0.42 s** of its air. For one pair of
cells it is 6.6 kB, and for one owner and one other cell 260 bytes. The leader must name each cell's 25 new files, at about 1 kB a cell: 0.03 s. An output of 5 MB that 32 segments
write crosses each of them about three times, on the way in and to its copies: **0.2 s**. Through one segment the same takes 2 s for each crossing.

## The design

**A delegate runs its cell.** It gets the stage, its cell's files and its shares in one call, and answers once. It keeps nothing that another member could not do again: owners remember
their answers, so a second delegate only collects them. One loop, `attempts`, serves the leader for delegates, the delegate for owners and importers, and the writers.

**Stand-ins have a budget.** A box that is down always gets one. Those that are only late get one for every four shares of the cell, and one more for each share that is done. While most
owners are late, they get none.

**The spec is written in columns.** Every cell needs every other's members and keepers, in order to know whom to ask. One digest now covers all manifests, in place of one for each,
and the rest compresses to a few bytes a cell. Fetching other cells' outlines on demand would have made it constant, but only by putting round trips to the leader on the path of every fault.

**Imports.** One member pulls eight cells' rows for all owners, and multicasts them. The owners are asked only afterwards, take what has come, and pull anything else themselves. So no task ever
waits for an importer, and the rule that a task takes each batch from one source is unchanged. An empty stream has its own length of 0 in a message that names the stage's key, which covers all manifests.

Imported rows take their new segment's air twice. An owner's own pull costs about 1.2 kB in headers and ranges. So a cell imports only if each such pull would bring less than 1 kB, by the share that
crossed in the last round. The quarter grid and the full one pull as before.

**Results stay in their cells,** once they would take the leader's segment 0.4 s. The delegate bundles them, and every member keeps a copy. At the close each delegate sends a sample of
600 bytes, the leader picks splitters, and up to 32 boxes on as many segments each write one range. It is the stage that sorts any large output, so the bytes are the same.

| Other way | Why not |
|---|---|
| Each segment stores its sorted part, and readers merge | Every reader of every later release would need the sort keys, and the merge |
| Store the results as objects, and run the ordinary sampling and sorting stages | Two more stages, each with a count, a wave and its waits for faulty boxes. Calculated at 1.5 s |
| Each owner prints its feeders, and the leader orders the excerpts | 12,000 excerpts in each commit, on 25 voters |

The price is that a revision stores its whole output again, where the leader shares unchanged frames. So small results still go through the leader.

## Pushing against pulling

Pushing was calculated, and not built. It saves the requests, which name the 150 ranges of the importing cell: 1.5 kB to each of 79 cells, and as much coming in, or 0.09 s of air.
But every pusher must know the whole grid's 12,000 ranges, which is 55 kB for each cell whenever keys are dealt, and in a one-off job they are dealt wave by wave. It must also know whom to
push to, while only the receiver can tell that something is missing. So the pull would be needed as well, for every fault. Remembering the ranges on the servers would save the same 0.09 s.

## What each change gained

All are single runs at 20 Mbit/s. Kilobytes are those of the leader's segment. A box's calls are the median of those made and served.

With 16 x 25 boxes and a tenth of the large grid's rows:

| Change | A round: s | Leader's calls | kB | A box's calls | The close: s | Leader's calls | kB | A box's calls |
|---|---|---|---|---|---|---|---|---|
| None | 0.92 | 694 | 1,963 | 149 | 10.53 | 5,329 | 24,023 | 292 |
| Delegates, the budget and the columns | 0.71 | 180 | 1,549 | 148 | 0.91 | 202 | 2,092 | 94 |
| Imports. The close has 12 faults too | 0.34 | 41 | 739 | 9 | 0.80 | 225 | 1,535 | 10 |

The first round went from 1.47 s and 26,400 pulls to 1.07 s and 1,200. Before, a round on 4, 16 and 40 segments took 159, 694 and 1,590 calls of the leader, and 36, 149 and 374 of a box.
With reports passed on by delegates, the first round's 2,000 tasks on 80 x 25 took 86 calls of the leader. That round took 2.3 s.

With five boxes a segment, a round took 41 calls of the leader on 16 segments, and 193 on 80. The close on 80 x 5, with 12 faults, took 1.05 s.

**Not measured:** the close on 80 x 25, any run of 400 segments, and real boxes. None of the closes above had results large enough for writers, so their gain is only calculated.

## Wrong guesses

**That pings are small.** On 4 x 25 at 20 Mbit/s, where owners pull for themselves, control traffic took 1.28 MB of each segment's 2.7 MB at the close. Each owner watched its three servers
from the first 15 ms, the pings delayed the rows, and a third of the pulls were then made twice. On a thin link a pull now gets the airtime of its cell's rows before its server is pinged.
That alone took the close from 1.46 to 0.63 s, and the control traffic to 0.17 MB. It costs that much time, about 0.4 s, when a server has just frozen.

**That a dead leader's work ends with it.** Its delegates went on, and their requests moved the boxes' leases back to it after its successor had taken over. Twenty seconds later all state was gone.
A box now ignores the coordinator that was taken over from.

## What is left

- A stand-in asks every other cell for its earlier rows, though it has heard their imports. It could keep those.
- Each round sends every cell its whole window's manifest, 19 kB by the close, though one minute is new.
- A one-off job asks every box whether it still has its copies. And where the map combines, an importer asks every member of the other cell.
- Lost state is gathered again without XOR at the close.
