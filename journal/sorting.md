# A sort on a slow segment

**Chosen:** a reducer holds a large result until the stage's shuffle is over, and only then stores it. The long ends of
uneven groups share packets. The map stays whole before the first packet, and was made cheaper instead.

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

With these, the best runs at 748e7d3 took 29.7, 19.8 and 10.5 s at r=3, 5 and 8, against 97.4 s at r=1. One run at r=5 lost its
coordinator under load and took 81 s. Two things were left: short streams, and 3 to 4 s of map before the first packet.

## Streams of unequal length

A stream at r=5 has about 21 records, and a group costs at least its longest want. The gains are those of one wave of
random streams of that mean, or half of it, given to the real scheduler.

| Option | Gain | With half the length | Time to schedule |
|---|---|---|---|
| Each group by itself | 4.65 | 4.32 | 7 ms |
| **The end of a group's longest want is XORed with like ends of other groups** (597176a) | 4.88 | 4.68 | 21 ms |
| The same for every want above an even level (f69dec4) | 4.90 | 4.74 | 31 ms |

The chosen rule moves only bytes that would have gone without XOR, so it never loses. The last one lost on streams of five
records (2.84 against 2.86 at r=3). Carrying ends into the next wave was not built, as its tasks are not dealt yet. Tasks twice as
large do not fit 512 MiB, but 8 waves in place of 9 do. The resolvable design for r=5 gains 4, so its airtime alone is 17 s
(calculated). Agreeing on the lengths took another 4% of the air, and now takes 1% ([waves](waves.md#what-a-wave-says-about-itself)).

## The map

The guess was that copying and spilling cost most. Profiles at r=5 put copying at 4% and showed other things.

| Cause | Change |
|---|---|
| Finding a row's splitter was a quarter of the map. The compiler turns a binary search over 128-bit values into branches, even with `select_unpredictable`: 111 and 119 ns a row, against 20 without. Then the table missed the cache | Sixteen searches go in step, in a tree of 64-bit values (22f44b1) |
| The sampling stage planned a DataFusion query for each of 273 small batches a box | It uses our own scan (7d673de) |
| Each chunk opened its pack, which was also a tenth of the main job's map. Each unit crossed four threads | Packs stay open for a stage, and one thread reads and maps (8b93471) |
| The first wave's streams were cut on one thread, after the map | They are cut in 16 parts, each once its batches are mapped (64b34da) |
| After those the first wave still began at 1.7 s on idle cores, with 400,000 or more context switches: threads queued for the one heap's lock | Lanes no longer grow in the map or the cut (9c8417c). [Other allocators](allocator.md#the-heaps-lock) were tried |

On a nearly idle machine, the first wave at r=5 then began 1.2 to 1.6 s after the job, sampling included. These were weighed and not built:

| Option | Why not |
|---|---|
| Cut streams from the stored chunks, with no map output | Every wave would inflate all chunks again, and inflating is now the map's largest part |
| Send the groups whose batches are mapped | A group needs batches from all over the design. Half of the map frees 38% of one wave at r=5, and less in a resolvable design (calculated) |
| Map half of each batch, and exchange each half by itself | It would hide about 0.6 s (calculated), and is the next thing to try. Repairs, pulls and units would all have to know of halves |
| Fill the idle air with a wave of pulls | Without XOR, a second of air saves a fifth of a second |

## Result

    xorcast bench --preset terasort -r R

12 million records of 100 bytes, with the boxes' data on a tmpfs, at commit cbe88eb. These runs used standing clusters with that
preset's settings, so that the input could be placed and the answers fetched on a faster link. Every answer was right. The 16 boxes
shared 32 virtual cores with other work of a lower priority, at a load average of 120 to 1,900. At 100 Mbit/s, placing the input takes
85 s and the output's copies 87 s, whatever r is.

| r | Design | Placed input to sorted parts, s | First wave at, s | Best and median against 97.4 s | Target | XOR gain | Packets' airtime, s | Largest box, MiB |
|---|---|---|---|---|---|---|---|---|
| 1 | | 98.9; at 3986fef 97.4, 97.5, 97.5 | 2.3 | | | 1 | 95.0 | 334 |
| 3 | All subsets | 29.0, 29.2, 29.6 | 1.0 to 1.6 | 3.4, 3.3 | 3.1 | 3.00 | 27.5 | 357 |
| 5 | All subsets | 16.4, 16.6, 16.6, 16.8, 17.1, 19.6 | 1.4 to 4.5 | 5.9, 5.8 | 6: **missed** | 4.85 | 14.5 | 395 |
| 8 | Resolvable | 9.4, 9.8, 9.8, 10.4, 11.7, 11.8 | 1.9 to 4.3 | 10.3, 9.6 | 10: **met by one run of six** | 6.99 | 7.3 | 364 |

Once the first packet is out, the air stays full: the rest takes 15.0 s at r=5 and 7.5 s at r=8. So the targets need the first wave
by 1.2 and 2.2 s, and all of the spread is the map's share of the processors. With no priority over the other work and little free memory, the
benchmark itself took 12.2, 18.2 and 20.7 s at r=8 (52bf45e; it was stopped before the last answer was checked).

Then 0.2.0 (caf3321) and 5757533 ran in turn, three times each, on a machine that ran nothing else. The medians went from 29.8 to 29.3 s
at r=3, from 19.2 to 16.8 s at r=5, and from 11.6 to 9.9 s at r=8. [A later page](figures-of-0.4.0-to-0.7.0.md#terasort) quotes those runs.
On another quiet machine, f4fe614 took 16.5, 16.5 and 16.6 s at r=5, and 9.5, 10.2 and 10.2 s at r=8.
