# A segment that stalls is not gone

## The problem

Whole machines of the large grid stall for up to 470 ms, and a segment that stalls for a second seems down. Two simulated runs showed what followed. One had no result in two minutes, after 42,000 reads of shards from a segment that had come back.
The other, `xorcast-sim main-job --segments 6 --boxes 8 --files 5 --file-gap 6 --hiccups 5 --cores 0.1 --seed 2`, took 27 s where most seeds take 4.

Its trace had two causes in a row:

1. A segment had been called poor 7 s before the pin, and had passed every question since. But a verdict lasts 8 s. The job shunned it, which threw all segments' rounds away and began to rebuild its input.
2. A second segment then stalled. Each pull from it failed, so each holder counted as tried. When it was back, the others went on rebuilding its rows. They read 103 MB of shards, for 28 MB of input.

## Options

| Cause | Option | |
|---|---|---|
| A stale verdict | Shun nobody before the cut-off | Tried. It gave the figures below. But with a segment that stays lossy, every window would wait for its cut-off |
| | Before the cut-off, shun only a segment that failed the last question | Chosen |
| | Let another segment speak for a shunned one, as for a dark one, and keep the other rounds | Not built. It would make a true verdict cheaper too |
| A stall | Never rebuild for a round | Not built. A job has the same loop |
| | Wait until the segment has seemed down for 1.5 s, as the scheduler does. When it comes back, drop the rebuild and forget which holders have failed | Chosen. The link keeps the time, so a segment that is gone costs that wait once. After two returns a pull rebuilds all the same |

The price is up to 1.5 s for a job that begins just as a small segment goes dark.

| Seeds 0 to 22 of that run | Median | The worst three |
|---|---|---|
| Before | 4.5 s | 7.0, 20.4 and 27.1 s |
| After | 3.9 s | 4.8, 4.8 and 5.3 s |

The two changes were not timed apart. `crates/job/tests/waves/stalls.rs` has the second by itself: a stall of 1.6 s cost 48 reads of shards, and now costs none.
The run that had no result no longer meets its stall, with or without them, and takes 5 s.

A stage's tasks on the stalled segment are still given to others at once.

## A revision on its first job's few segments

These changes shifted the timing of a storm test, whose live figures then took over 15 s when the grid returned. The cause was an old one. The window's first job had one segment's files, and dealt all keys to that segment.
Its revision kept that charter, and sent the other six segments' backlog there: 13 s of air, ahead of the rounds. Only rounds dealt keys again.

A job now does so too, if the window has had no round and over half of its input is on segments that the count has missed. Those live figures take 9.5 s.
