# Starting at once, or waiting for more boxes

## The problem

A shuffle can start as soon as the boxes that have finished their map cover every chunk. But each box that is left out
takes a term from the XORs of its groups, and its keys go to the others. The unified framework of Li, Maddah-Ali and
Avestimehr makes this a curve: run the job on the first q of K boxes, and trade latency against load.

The engine has no q. It starts when most boxes have answered, gives the rest a short grace, and
[chooses its boxes again for each wave](waves.md). That had only an estimate behind it.

## The formula

The paper's map is linear, and its MDS code does not apply to SQL over rows. Its counting does. In the resolvable design
a reducer lacks a share 1 − r/K of its bytes, and gets each batch from a group with r − 1 other boxes. If j of those are
among the q, XOR gains j. With none, the batch comes plainly, from its last holder or from a box that has rebuilt it.

```
load(q)    = (1 − r/K) Σ_j  C(q−1, j) C(K−q, r−1−j) / C(K−1, r−1) / max(j, 1)
latency(q) = t (1 + μ Σ_{j = K−q+1..K} 1/j)
```

The latency is the paper's, for map times of t (1 + X) with X exponential of mean μ.

## What was run

Commit 80315fe builds the fixed quorum, and has the script, `tools/quorum.py`. The next commit removes both. With a
quorum a job runs on the first q boxes to finish their map, and gives up on none of them, so q = 25 really waits for all.

One segment of 25 boxes at 200 Mbit/s, resolvable r=5, ran the main job on 359 MB of chunks, the quarter grid's busiest
segment. Each box had a core, and ran for a share 1 / (1 + X) of the time, with μ = 2: the fastest at 96%, the slowest at
11%. Three clusters dealt the speeds differently. The machine's 32 cores were shared with other work, which shows in the
times but not in the loads. The variant was applied to 2546dfb, so times are longer than today's. Every answer was right.

![Load against latency beside the formula, and whole jobs by q](latency-and-load.png)

| q | Map, s | Formula, t = 0.45 s | Load | Formula | Airtime, s | Last reduce, s | Whole job on each cluster, s |
|---|---|---|---|---|---|---|---|
| 13 | 1.08 | 1.08 | 0.487 | 0.476 | 7.5 | 1.9 | 11.0, 11.2, 9.0 |
| 15 | 1.41 | 1.24 | 0.407 | 0.407 | 6.3 | 0.8 | 9.0, 9.1, 8.2 |
| 17 | 1.29 | 1.43 | 0.348 | 0.346 | 5.4 | 2.4 | 10.3, 10.6, 7.5 |
| 19 | 1.84 | 1.67 | 0.297 | 0.295 | 4.6 | 3.7 | 13.1, 10.8, 7.9 |
| 21 | 2.20 | 1.99 | 0.257 | 0.255 | 4.0 | 2.8 | 9.6, 10.6, 8.5 |
| 23 | 2.04 | 2.51 | 0.227 | 0.224 | 3.6 | 2.6 | 9.8, 8.9, 8.0 |
| 25, all | 2.40 | 3.85 | 0.205 | 0.200 | 3.2 | 3.9 | 11.6, 10.1, 9.2 |
| **For each wave** | 2.23 | | 0.292 | | 4.6 | 1.0 | 9.4 and 9.8, 10.8, 7.8 |

Figures are medians. Load is the bytes that the shuffle sent, over the bytes reduced. Airtime is the emulator's count,
which also has framing and the shards of rebuilds. t is fitted.

## What it showed

**The load follows the formula to within 3%**, from 0 to 12 boxes left out. The map's time follows it up to q = 21. The
slowest boxes came sooner than it says, perhaps because the part of a map that waits is not slowed with the CPU.

**Starting as soon as chunks are covered loses.** From q = 25 to 13 the map is 1.3 s shorter, and the airtime 4.3 s longer.
By the framework's two terms, one should wait for all.

**Waiting for all loses too, for a reason that the framework leaves out.** A box that is slow to map is slow to reduce,
and the reduce is the larger part. With q = 25 the air fell silent 3.9 s before the job ended. Leaving out the two slowest
saved 1.2 to 1.8 s on every cluster.

**Between those ends the curve is flat.** Airtime and the last reduce cancel, and from q = 15 to 23 the differences are
smaller than those between runs.

**Choosing for each wave lands in the flat part, and no lower.** It beat waiting for all on two clusters, by 1.9 and 1.4 s,
and lost on one by 0.6 s. It left out at most three boxes at the start, yet its load is that of leaving out six, because it
moved 27 to 36 tasks off slow reducers and sent their bytes again. The earlier estimate, that a box left out costs
0.04 s a wave, counted only the lost gain. The best fixed q on each cluster was 0.4 to 1.9 s faster, but it was a different
q each time, picked afterwards from noisy runs.

## The choice

Boxes are still chosen for each wave. No fixed q was reliably faster, and a fixed q has no answer to a box that stops
after the map: the job would wait for it. The waste that remains is in dealing equal tasks to unequal boxes. Sizing a
box's tasks by its speed should give the load of q = 25 without its long reduce. That has not been built.
