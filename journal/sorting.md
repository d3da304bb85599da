# A sort on a slow segment

**Chosen:** a reducer holds a large result until the stage's shuffle is over, and only then stores it.
Today's figures are in [docs/performance.md](../docs/performance.md).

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
| Rounding gave 241 tasks for 15 waves of 16 | A last wave of one task, without XOR | Cuts fall at multiples of the task size |
| All 4,368 subsets at r=5 leave a stream 1 kB | Calculated: lengths differ by 28%, for a gain of 4.3 | Tasks of up to 10 MiB for such designs, which gain 4.57 |
