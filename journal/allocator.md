# The allocator

A box has 512 MiB and a third of a core, so the allocator is judged by peak resident memory and CPU time together. The
program began with mimalloc, on the guess that DataFusion's advice to use it would hold here. Commit f74d074 is the one
that this entry measured with it.

The machine had 32 shared cores at a load of 55 to 120, and transparent huge pages set to `madvise`. CPU figures are
therefore noisy, and each cell gives both of two runs. Memory is the largest box's `VmHWM`.

**The main job, cold**: 3e7 rows on one segment of 12 boxes (`xorcast bench -r 3 -s 2 --threads 2 --clock cold`).

| Allocator | CPU s, all boxes | MiB |
|---|---|---|
| mimalloc | 34.6, 39.1 | 349, 288 |
| mimalloc, `MIMALLOC_ALLOW_THP=0` | 34.9, 35.7 | 288, 297 |
| **glibc** | 33.1, 29.4 | **178, 171** |
| glibc, trim threshold 64 MiB, mmap threshold 16 MiB | 29.6, 28.8 | 240, 247 |

**A query that leans on DataFusion's own operators**: `examples/recipes/energy.sql` on 2e6 rows.

| Allocator | 2 x 4 boxes: CPU s | MiB | `reference`: user + system s | MiB |
|---|---|---|---|---|
| mimalloc | 3.4, 6.2 | 298, 275 | 2.5 + 1.6, 2.5 + 3.6 | 990, 931 |
| **glibc** | 3.9, 3.9 | **157, 156** | 3.1 + 0.8, 3.0 + 0.9 | 380, 368 |

mimalloc saves a sixth of the user time in DataFusion, and gives it back in system time. It holds 1.7 to 2.6 times the
memory. Huge pages were the first suspect, and turning them off changed little. Raising glibc's thresholds may save a few
percent of CPU, which is within the noise, and costs 70 MiB.

The program uses the system allocator, and so do the examples that time the codec and the stages. A box
[sets its heaps and trims them](memory-budget.md#queries-over-a-web-log).

## The heap's lock

A box has one glibc heap, which is locked for every block over 1 kB and every one that grows. That held up a
[sort's](sorting.md#the-map) map on 16 boxes of two threads. Each row is three or six jobs on one cluster, cancelled after 3 s, on
32 cores with little other work. A cluster's first job is the slowest, as it touches fresh pages.

| Heap | First wave at, s | Context switches | Largest box, MiB |
|---|---|---|---|
| One | 1.69 to 1.97 | 350,000 to 500,000 | 366 |
| One for each thread | 1.18 to 1.60 | 80,000 to 90,000 | 446, and more with each job |
| Two | 1.49 to 1.58 | 70,000 to 80,000 | 397 |
| jemalloc with one arena, giving pages back after 1 s | 1.54 to 1.71 | 45,000 to 48,000 | 354 |
| **One, with lanes that do not grow** (9c8417c) | 1.23 to 1.59 | 150,000 to 230,000 | 353 |
| The same, with a cache of freed blocks for each thread (a7c0bfe) | 1.21 to 1.59 | 50,000 to 60,000 | 361 |

The cache saves a tenth of the CPU, but no time, and is unsafe code. It was taken out again.
