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
The third row's slow window may be that, or the load. A mark for copies between 80 and 104 was not tried. A box of 300 MiB or more has the same marks as before. A lookback beside the main job was not run.

## Growth

Each thread kept a zstd context that fitted its largest message, and a compressed message kept room for its whole input. Neither does now. That was found by reading, and no soak has run since.
Live notes still grow for 600 s, which is longer than a soak's day of short windows.
