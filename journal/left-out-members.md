# A put that leaves members out slows every job

## The problem

A job that is first seen at the close took 14.2 s on the full grid, where 0.3.0 had taken 10.6 s. On one machine of 32 cores it was no slower than 0.3.0.

## Wrong guesses

We suspected the last changes before that run: the question of who lacks copies, the census, a smaller scratch space and later trims of the heap. The cause was older than all of them.

Next we blamed the machines. One of four lost 40% of its CPU time to its host, and without faults the two programs then took 10.8 and 12.1 s, the newer being the faster. That noise
is real, so record the steal time of `/proc/stat` beside any figure from virtual machines. But it was also what set the fault off, which is why a quiet machine never showed it.

## The cause

Byte counts do not depend on a machine's speed, and they differed in every run: reducers held 259 to 263 MB of their own rows, not 267. So up to 3% of the copies were missing.

A put had learnt to go on without a member that straggles, so that a window's last files need not wait for a faulty box. But a box on a busy machine stalls for 60 ms now and then, and was left out too.
A batch is the chunks that have the same holders, so each further set of keepers splits the design's 625 batches again. Short streams code badly, and each has a length to agree on and a map to set up.

Now only an urgent put does that. The others wait for a member until it is down or their grace ends, as in 0.3.0.

## Results

Four machines of 8 cores, 4 x 25 boxes, 6.1e8 rows, 12 faults with the same seeds, three runs each. One machine lost about 40% to its host in every row.

| Program | Median | Worst | Coded bytes | Control bytes | CPU s |
|---|---|---|---|---|---|
| 0.3.0 | 13.2 s | 13.5 s | 332 MB | 13 MB | 223 |
| Every put leaves stragglers out | 14.0 s | 17.3 s | 385 MB | 30 MB | 268 |
| **Only an urgent put does** | 11.9 s | 13.7 s | 330 MB | 20 MB | 227 |

An earlier pair, of four runs each, had 15.5 s for the second program and 11.5 s for the first. The control traffic that is still more than in 0.3.0 was not traced.
