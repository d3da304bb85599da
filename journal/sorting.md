# A sort on a slow segment

**Chosen:** a reducer holds a large result until the stage's shuffle is over, and only then stores it.

## The problem

Sorting 1.2 GB on 16 boxes and one segment of 100 Mbit/s took 217 s at r=3, and did not end in 15 minutes at r=1. The
shuffle needs about 27 and 96 s of airtime, and one copy of the output 86 s. Each task stored its output at once. Those
multicasts slowed the next wave's senders, who were given up on, and 890 MB of repair followed.

## When to store

| Option | Verdict |
|---|---|
| At once | The loop above |
| At once, in a class that the link sends only when the air is free | Not built. A put would wait for the whole shuffle with its bytes in memory, and would take the silence for failed keepers |
| The task waits for a signal before it stores and reports | Not built. A new coordinator could adopt nothing, and the task would count as late |
| **The task reports that it holds the result, and the coordinator asks for the copies at the end** (622a24b) | No repair. Held results can be adopted, and count against the memory budget |

The price is that a box which dies loses all that it holds, and not only its running tasks. Those tokens go back to the pool and
are dealt over everyone. A job that is limited by the processor also no longer hides its copies behind its reduces. A
result under a 16th of its task's input cannot starve the shuffle, so it is still stored at once.

## What that uncovered

A quarter of the input at r=3 was then sorted in 6.6 s. The whole at r=8 took 120 s, and the job was not the cause.

| Cause | How it showed | Change |
|---|---|---|
| Placing the input overflowed the receivers | Reducers held 20% of their rows in place of 50% | [Multicasts one after another](transfer-protocol.md#multicast-has-no-window) |
| At s=0, a box that doubted all others kept its objects alone | After a stall of 3 s, 1.2 GB was "placed" in 40 s | A put waits for its multicast's turn, even if it is safe already |
| Rounding gave 241 tasks for 15 waves of 16 | A last wave of one task, without XOR | Cuts fall at multiples of the task size. Sorts of 5e6 and 6e6 rows at r=8 then sent 37.4 and 43.8 MB, against 37.8 and 46.5 |
| All 4,368 subsets at r=5 leave a stream 1 kB | Calculated: lengths differ by 28%, for a gain of 4.3 | Tasks of up to 10 MiB for such designs, which gain 4.57 |

## Result

    xorcast bench --preset terasort -r R

12 million records of 100 bytes, with the boxes' data on a tmpfs, at commit 748e7d3 (r=1: 3986fef). Every answer was right.
The 16 boxes shared 32 virtual cores with other work. Runs marked * had the lower priority, and some of them met benchmarks
that filled the machine. Placing the input takes 85 to 87 s, and the output's copies 87 s, whatever r is.

| r | Design | Placed input to sorted parts, s | Best against r=1 | Target | XOR gain | Packets' airtime, s | With copies, s | With placement too, s | Largest box, MiB |
|---|---|---|---|---|---|---|---|---|---|
| 1 | | 97.4*, 97.5*, 97.5* | | | 1 | 95.0 | 184 | 270 | 297 |
| 3 | All subsets | 29.7, 30.5*, 36.9* | 3.3 | 3.1 | 3.00 | 27.5 | 116 | 202 | 353 |
| 5 | All subsets | 19.8, 24.2*, 81.0* | 4.9 | 6: **missed** | 4.50 | 15.6 | 107 | 194 | 385 |
| 8 | Resolvable | 10.5, 12.0 | 9.3 | 10: **missed** | 6.98 | 7.3 | 97 | 183 | 412 |

The gain and the three times after it are the best run's. The run of 81 s lost its coordinator under load.

Once the first packet is out, the air stays full. What is left is the map, which every wave needs whole: 1.5 s at r=3, and 3 to
4 s at r=5 and r=8, where a box maps up to 600 MB and spills most of it. At r=5 the short streams also cost a tenth of the gain.
Tasks twice as large would win back about half of that (calculated), but their side information does not fit 512 MiB. The
resolvable design for r=5 uses 15 boxes and gains 4, so its airtime alone is 17 s (calculated). It was not run.
