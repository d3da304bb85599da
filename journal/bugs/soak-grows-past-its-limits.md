# The soak run fails its limits on growth

**Found by** `tools/check/run soak` on 4 x 8 boxes with s = 3, windows of 12 s, a retention of 15 windows, three faulty boxes and every event.

**How it showed.** Every answer was right: 667 results, and 180 windows with all their files. But the lowest allocated memory rose from noon to evening, as did the disk.

| Program | Windows | A box that does not vote (limit 0.1 MB) | A voter |
|---|---|---|---|
| 0.6.0 | 60 | 0.42 MB | 1.8 MB |
| b601c87a | 60 | 0.48 MB | 1.1 MB |
| a2e7d2a3 | 180 | 0.51 MB | 1.7 MB |

**Cause.** Not found. On disk, live notes go only with their file, which spans half an hour, and that is much of so short a day. In memory, bounded caches may still be filling. That was not shown.

**Open.** No fix was tried, and the limits are unchanged. The run takes too long for CI, so no test there shows it.
