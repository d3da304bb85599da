# What a small file costs

## The problem

An almost empty window of 400 boxes took 597 CPU-seconds and wrote 995 MB. It has 6,000 files, and each had a pack on 25 boxes: 150,000 files of about 1 kB, each with a block of 4 KiB, two fsyncs and four changes of thread.

A profile of 100 such boxes is flat. A third is the kernel, mostly waking threads. An idle box takes 3 ms a second, a quarter of it to watch its own memory.

## Sharing a file

| Option | Outcome |
|---|---|
| Append packs to a log, with a group commit | Not built. It needs rules for a torn tail, tombstones and compaction, and each fsync still writes a whole block |
| Write the packs that wait as one file that never changes | Taken. It is the same atomic write as a pack's, and a pack that comes alone is stored as before |
| Wait a fixed 100 ms for company | Not built. A box that drains a backlog alone would manage ten files a second |
| Wait 3 ms for each further box that has sent in the last 2 s | Taken. A segment can still take 300 files a second, however many send |

A file that a result waits for does not wait. Only a first placing shares a file, so an ID is in one bundle at most, and a pack's own file is always the later one.

## Disks that all stall

With 100 boxes on one disk that builds kept busy, a window of 2 million rows took 242 s and 140 times its airtime. Each put gave its keepers 3 to 5 s, then asked further boxes, and then began again with a lower k, so each stall brought more writes.
A put whose own pack is late with most others' now waits 30 s, and the wait doubles otherwise.

## Control traffic beside a burst

Simulated: 25 boxes at 20 Mbit/s each store one file at once, and then ask its keepers again. One run each.

| All files | Floor | Before | Now | Control traffic, before and now |
|---|---|---|---|---|
| 0.42 MB | 0.17 s | 0.43 s | 0.28 s | 390 and 87 kB |
| 1.76 MB | 0.70 s | 0.92 s | 0.89 s | 305 and 224 kB |

The two changes were measured only together.

- The keepers were asked by 24 calls, and now by one multicast.
- Frames were counted by kind, and a third of the control traffic was missing from the count: it was copies. After a loss a box sends short frames twice for a minute, and a poll that crossed its answer, or a slow answer to a roll call, counted as a loss.
  So a busy segment doubled its own control traffic. Now only a repair that was needed counts, or a roll call that never came.

At 5 Mbit/s neither helps: 3.85 and 3.89 s, for a floor of 2.8. There the answers of 24 keepers overflow the wire's queue of 50 ms.
