# Every wait for another box ends

## The problem

A box whose disk or thread hangs still answers pings, and pings were all that ended most waits. An independent tester (a model) hung one disk, and [no window had a result for five minutes](bugs/hung-box-stops-a-job.md).
A review found 14 such waits. The simulator had no such fault. Once it had, on 4 x 3 boxes, a hung pool for brief or for heavy work stopped the schedule on every box that we tried, and so did three services on some.

A time limit alone would break [another rule](lateness-makes-no-work.md). A backlog's order takes a minute on a sound grid, and a second delegate closes the first one's waves.

## Options

| Option | |
|---|---|
| A limit for each call, which doubles with each try | Not built. Any order of over 3 s would get a stand-in, and so would each call below it, at the same moment |
| A box says when its own disk hangs | Not built. It knows that of writes only after 10 s, and not at all of scratch files, pools or handlers |
| A handler moves whenever it is polled | Not built. One that hangs on its pool goes on hedging and ticking |
| Every call asks its peer now and then | Not built. The long polls of 2,000 boxes would ask the leader |
| **The waiter asks only once it has seen no move for 3 s, and the peer asks those that it waits for** | Chosen |

A *move* is the end of a piece of work or of a call. Work also moves while its thread runs or waits for a core, which /proc tells, and while its request or reply is on the way.
A wait that is watched itself counts as moving until it stalls. So the box next to the fault hedges, and not the whole chain above it.

What has stalled gets a stand-in within the one budget of hedges, and goes on beside it. It is dropped only after eight times as long. Where the request is only a question, it is dropped at once.

## What it costs

`xorcast-sim main-job`, seeds 901 to 903, before and after:

| Windows | |
|---|---|
| Calm; two starved segments; hiccups; six faults with the leader struck | The very same frames |
| 3 x 8 boxes with 0.03 cores each | No stall. Final after 40.6, 42.0 and 41.1 s, against 40.5, 43.1 and 42.1 |
| 3 x 3 boxes with 0.012 cores each | No stall. Final after 95, 101 and 107 s, against 98, 93 and 108, with 5.9, 5.8 and 6.6 s of air against 6.2, 5.4 and 6.5 |

## Wrong guesses

- **That calls and pools are all that work waits for.** It also waits for locks, for shared answers and for tasks that it has spawned, and those showed as standing still.
  On 3 x 3 boxes with 0.012 cores each, a window had 7 to 20 false stalls, 31 to 44% more air, and a final result 5 to 9 s later. All but a few were owners that waited for a wave.
  Both sides of such a wait now share one record. A new long wait of that kind needs the same, or it costs needless stand-ins.
- That one record for each stage would do. A delegate is often an owner too. Its watch would count as a move of the very update that it watches.
- That a question which has stalled may as well be kept. Its neighbours had said "not yet" before, and none is asked twice in one race. That cost 8 s.
- That a call without a handler is on its way. Its answer may have come to a fetch that hangs before it looks, and such a relay seemed to move for ever. The vault's reads now end their waits themselves.
  The link's own calls still end theirs only when they are polled.
- That any input can be rebuilt without a hung holder. A layer that is cut ahead of the pin knows only its cell's keepers. On segments of two boxes with one copy, a window had no result after 200 s.
  Such files are now left to the job, so those segments no longer work ahead on them.

## What was left

- `until_overtaken` and the log's gatherers keep their own rules. They act within 0.1 s on a box that is *slower* than its neighbours, which a limit of 3 s on boxes that stand still cannot replace.
- A thread that spins for ever counts as moving. One that hangs is found only at the second look, [since a slow disk blocks it too](bugs/slow-disk-seems-hung.md).
- A backfill and the client of a load [came later](bugs/load-waits-for-a-hung-disk.md).
- Nothing remembers a hung box for longer than its record of lateness, so each window finds it anew. Up to four stalls follow each other, which can cost a deadline of 15 s.
- A hung steward is asked again at each survey, for 120 s. We did not try that.

## What it costs on real boxes

1fcf9285 and 21d1490a ran in turn on a machine of 32 cores, twice each, with new seeds, 12 faults, the leader struck and DuckDB's answers. The second also has the leader's self-examination and the fixes of memory. A third turn ran out of time.

| | Seconds to the result | CPU-seconds in the whole window | Largest box, MiB |
|---|---|---|---|
| Fleet grid, before | 2.45, 2.39, 2.48, 2.76 | 217 to 224 | 239 |
| After | 2.33, 2.28, 2.90, 2.36 | 226 to 241 | 254 |
| Quarter grid, before | 2.58, 2.33 | 881, 782 | 450 |
| After | 2.35, 2.33 | 792, 812 | 453 |

The times are level. The fleet grid may take 3% more CPU. [On 2,000 boxes](large-grid-under-load.md) no stall made a second job or moved the lead.
