# Quiet boxes, and small ones

**Chosen:** threads that do not spin, a spool and a memory watcher that sleep until something happens, and unmapping the program only when that gains something.

## An idle box

Three quarters of a real window's processor time was idle work. This is an idle grid of 1 x 25 voters with one schedule, over 20 s on a busy machine.
The same program's CPU time varied by a third between runs, so go by the wake-ups.

| Thread | Wake-ups a second on a box: before; after | CPU-seconds of 25 boxes in 15 minutes: before; after | Change |
|---|---|---|---|
| Main | 82; 67 | 169; 150 | The spool, and the briefing's courier |
| Brief work | 5.6; 2.4 | 18.3; 3.9 | Fewer scans, and no spinning. These were not timed apart |
| The memory watcher | 4.8; 1.0 | 5.4; 1.3 | The allocator wakes it at each megabyte that a thread takes |
| The link | 39; 39 | 74; 81 | None |

**Wrong guess: that scans were most of the main thread's time.** A wake-up costs about 70 µs whatever it is for, and tokio's timer wheel wakes twice for a sleep of over 64 ms.
By reading, most of those that are left are the log's.

The spool polled because not every file system tells of changes. It still does on all but seven local ones, while a folder has files or trouble, and while it waits for an announcement.
Otherwise it looks after an event, at a close, and every 3 s, which finds a new mount. Drafts and removals count as events too, since the log must hear of them.

A real box also checked its roster on two timers of 100 ms. One now waits for an event, and the other takes 300 ms. An emulated box has neither, so that was not measured.

## 128 MiB

A small box cuts its program into 16,000 mappings, so that the kernel maps no neighbours. To unmap them walks all of them, and it did so whenever the *heap* had grown by 3%.
Often only 5 MB of the program were resident. It now reads how many are, and waits for 16 MiB.

Three hurried windows on 1 x 25 boxes with 6.5 million rows. Every answer was right. The machine's load was about 40 in the first two rows, and up to 115 in the third.

| Each with those above it | The watcher's CPU, s | All CPU, s | Largest box, MiB | To the result, s | Flash in a window, MB |
|---|---|---|---|---|---|
| Before | 166 | 422 | 138.5 | 1.5 to 1.6 | 216 |
| Unmapping only what is there, and threads that do not spin | 58 | 303 | 136.8 | 1.3 to 1.4 | 210 |
| Trims from 104 MiB, and copies leave memory above 80 | 50 | 272 | 123.9 | 1.9 to 5.0 | 412 |

The box had passed its budget, since it lived at 100 MiB and a tenth of 128 is less than work takes between two looks. The price of keeping within it is that copies go to flash.
The third row's slow window may be that, or the load. A mark for copies between 80 and 104 was not tried. A box of 300 MiB or more has the same marks as before.

### The marks were upside down

Trims began at 104 MiB, but map output and overheard files gave way only above 84%, which is 107. So a box sat just under its mark with 37 MiB reserved, and trimmed up to five times a second.
They now go with the copies, above 80. Owned rows still stay until 107. And a heap for each thread kept up to 40 MiB free, so a box under 256 MiB now has two.

Each row is `bench --preset fleet --segments 1 --rows 6.5e6 --faults 0 --repeats 3 --memory-mib 128`, and every answer was right. **The machine's load was 110 to 560, so go by the trims.**

| Program | Trims, all boxes | Largest box, MiB | CPU in the median window, s | To the result, s |
|---|---|---|---|---|
| 6089583b | 1,142 | 117 | 116 | 5.6, 4.3, 4.3 |
| That with two heaps | 436 | 107 | 111 | 4.4, 4.0, 8.9 |
| Two heaps and the lower mark, in a lightly optimised build | 341 | 113 | 98 | 2.8, 2.7, 8.1 |
| The same, on another seed and with a query after each result | 425 | 118 | 104 | 5.6, 3.4, 5.2 |
| 6089583b with 512 MiB, stopped after two windows | | 266 | 84 | 3.7, 4.1 |

In the third and fourth rows owned rows had the lower mark too. The mark was not tried without the two heaps, nor either with faults or on a quiet machine. So the aim of 3 s is not shown.
Before the change the watcher took 15% of the CPU, and half of that was to unmap the program.

**A lookback** ran only with 6089583b: two windows at the true pace, with the main job again over five full windows beside it. The main results took 8.9 and 3.6 s and were right, and the largest box had 124 MiB.
The lookback took 154 s, and its answer was not checked. The second window had 103 MB of the class `repair`, which was not traced.

**A wrong way to hurry that.** Windows of 90 s, with a file every 6 s and groups of 6 s, took 30 to 41 s. Rounds grew from 2 to 9 s, probably because results are kept by the minute, so that each round reduced most of the window again.

## Growth

Each thread kept a zstd context that fitted its largest message, and a compressed message kept room for its whole input. Neither does now. [The soak's journal](soak.md#what-heap-profiles-showed) has the rest.
