# 400 boxes on one machine

**Chosen:** pace what one machine is handed, and make no timeout answer load with more load.

## The problem

`xorcast run` on 1e8 rows in 6,000 files, with 16 x 25 or 1 x 400 boxes on one machine, failed or took minutes. The load
average went into the thousands, and boxes said that all others were down. All figures here are single runs on 32
virtual cores and one ext4 disk, both of which other work kept busy. They show causes, not speed.

## What was wrong

| Cause | How it showed | Change |
|---|---|---|
| 1,600 files at once, each with 25 keepers | With 64 boxes at a time and nothing else but the next row changed, 16 x 25 took its files in 15 s on a tmpfs | 128 files at once, and retries for as long as any box makes progress |
| A put sorted the whole grid for each answer | `Vault::candidates` in the profile | Only when a top-up is due |
| One emulator woke 400 boxes for each claim | It used 73% of a core with only 8 boxes sending. 1 x 400 on a tmpfs took 80 files a second so, and 35 with 64 boxes sending | Bystanders are woken in batches: about 180 files a second with 32 boxes sending |
| The shared disk stalls: a pack took 8 ms at the median, and 2.2 s at the 99th percentile | Puts took that for failure, and asked up to 45 further boxes, on the same disk | No top-up for 3 s while most boxes lag, and each top-up doubles the wait |
| The same stalls made puts leave healthy holders out | The job rebuilt their chunks from shards: 160 CPU seconds and 453 MB of plain airtime, against 61 and 142 on a tmpfs. That load cost the leader its majority | Waits grow with the origin's own slowest recent write |

The last two changes were not measured apart from halving the files at once, from 256 to 128. Together they took
the ingest's airtime on 16 x 25 from 467 MB to 280 MB, and the job's coded airtime from 106 MB or more to 63 MB.

## Wrong guesses

- That a first job is slow because something is cold. On a tmpfs the first and second took 9.2 s each on 8 cores, and on
  the disk 10.5 s and 10.6 s. The slow 16 x 25 jobs whose counts were read had adopted tasks: they had been begun again.
- That the pace should grow with the cores. The disk does not, and 32 cores at 8 files each did worse than 8 cores.

## Not built: one log of packs

In a small C program, 400 processes wrote 14 kB at a time. As a file each, with its rename and folder sync, that took 8.7
disk writes a piece and gave 4,000 a second. Appended to one file each and synced, it took 3.6 and gave 10,000. So it
would speed this test's ingest by up to 2.5 times. But a real box writes some 25 packs a minute to a disk of its own, and
a file each needs no compaction. Removing 4,800 such files took 3.8 s one by one and 0.7 s with 64 at once, so
a temporary cluster is now removed in parallel.

## Large files

A keeper's receipt used to queue behind that keeper's own uploads. In simulation it took 345 ms, more than the least grace,
and now takes 4 ms. On real processes the gain is not shown: with 375 files of 16 MB on 25 boxes and 8 cores, builds with
and without it both gave 286 MB of ingest airtime and 58 MB of coded airtime in a calmer minute.

On saturated cores the final build took 311 to 368 MB to ingest them, and 346 to 367 MB without the change to receipts.
Builds from before this work took 286 to 290 MB beside it, though not at the heaviest load. The cause is not known.

## Result

Default options and `TMPDIR`, 32 shared cores. Every output had the bytes of DuckDB's.

| Grid | Loss | Ingest, s | Job, s | Of which planning |
|---|---|---|---|---|
| 16 x 25 | 0 | 43.7 | 11.3 | 0.18 |
| 16 x 25 | 0.01 | 20.0 | 5.3 | 0.08 |
| 16 x 25 | 0.1 | 37.4 | 7.2 | 0.10 |
| 1 x 400 | 0 | 51.5 | 16.2 | 0.13 |
| 1 x 400 | 0.01 | 71.5 | 4.3 | 0.03 |
| 1 x 400 | 0.1 | 64.0 | 5.9 | 0.06 |

The other work mattered more than the loss. The first job was still begun again once, and its planning time is that of the
second try. Held to 8 cores, and before the last two changes, 16 x 25 took 45.6 s and 15.2 s.
