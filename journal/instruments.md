# The benchmark shows where the time goes, and starves segments

## The problem

[The table for 2,000 boxes](where-the-time-goes.md) came from three scripts beside the benchmark, and from a benchmark that an independent tester (a model) had to patch.
Its last segments were always those whose machine had lost half of its time to other guests. That was luck, and could not be had again, nor on one machine.

## Starving

| Option | Outcome |
|---|---|
| A control group's `cpu.max` | Needs root. Not built |
| A quota, kept by stopping the boxes once they have used it | One busy thread would run at full speed, which stolen time does not allow. Not built |
| Fewer cores alone | A third of 2.7 cores is less than one, and a single thread is not slowed. Not built |
| Stops alone | On an idle machine the segment has all 32 cores while it runs. Not built |
| **A usual segment's cores, for a third of every 50 ms** | Chosen. Everything in it is three times slower, as under stolen time |

On 12 x 25 boxes and 32 cores the ration is 0.89 cores. Two starved segments used 0.76 and 0.66 between the close and their reduce. The thread that stops them takes 0.06.
It differs from stolen time in two ways. The emulator runs at full speed, and waking a thread costs no more than usual.

## A window that is short enough for daily use

All on d5fd2229, with the large grid's load for each segment, no faults, checked answers, and compilers running beside it at a lower weight.

| Files | Calm | Two segments starved | Their air against a usual one's |
|---|---|---|---|
| 15, 1.5 s apart, the last after 10 s | 27.6 s | 47.6, 31.3 | 1.6, 1.8 |
| The last 4 minutes, 6 s apart, the last after 12 s | 3.9, 4.4, 3.7 | 9.5, 9.8, 8.6, 11.9 | 1.4 to 2.2 |

The first guess was that empty spools at the close prove the gaps wide enough. They were empty in the first row. But the window needed 48 s of the busiest segment's air and had 30, so
its rounds fell after the close. With fewer minutes the close has the same files and rows, and a quarter of the output.

Starved windows vary by a third, and other programs share the starved cores. So one window does not show a gain of a second.
On f5dde6bb the same command gave 3.4 s when calm, and 8.6 and 17.1 s when starved. In the last, one round took 14 s and ended just before the close, so the last files but one had none.

## The table

The steps are debug lines of the boxes. A request to each box would add to the work that is timed, and a killed box could not answer it.

Threads are read from `/proc`, which takes 70 ms for 300 boxes: 0.3 cores at four samples a second, and less as the wait grows.
**The first sampler was wrong.** It had one thread, which lost its core at the close, and so took the last segments' first reading late. Their processor time came out as 1.6 s, and the first ones' as 4.5.
The processes' own counters gave 4.7 to 5.5 s for all. With a thread for each segment it is 3.9 to 4.4 s up to the 90%, against 4.2 to 4.7 up to the result.

The limit is measured, where the tester's was calculated. A calculation would have to know the plan, and would go stale with it. But work that is done twice raises a measured limit, and flatters the window.
So starved and struck segments do not count for it, and the summary uses the lowest of the run. It is 1.9 to 2.2 s on 12 x 25.

## Checking provisional results

On several machines none has all the input. So the benchmark withdrew the later files, and ran the query again with the plain shuffle. On 2,000 boxes that job had no result in five minutes.

| Option | Outcome |
|---|---|
| The same job, after the last window | It would still not end, and it checks the engine against itself |
| Each machine runs the reference on its own files | Duplicates and corrections cross machines |
| The first machine makes all the input | 31 GB and a reference run for each result, while 39 machines wait |
| **Keep the digest and the pinned files** | Chosen. The reference runs at the end, or with `--check` on any machine. Until then the run counts as failed |

A storm's results were already checked at its end. Its input was made half a minute before it landed, on the boxes' cores. It is now made beforehand, in a time that a trial of one window sets.
