# Health rests on confirmed copies

## The problem

The log lists where packs were put, and 0.3.0 counted those lists: a listed keeper that was up was a copy. A box that
was wiped and restarted is up. On eight boxes with s = 3, a script re-imaged one box after another, each time waiting
for a content `doctor` and `exposed: 0`. It never had to wait, and the committed output was gone at the end.

Reading the repair loop showed more ways to stall or skip:

| In 0.3.0 | Now |
|---|---|
| A new leader waited 30 s before its first audit, and began each box's 2 minutes anew. Frequent elections meant no repair | It surveys at once, and every box keeps count of absences |
| A restart was noticed by the link's word, and only if an earlier run had been seen | The box itself reports its generation |
| While jobs ran, each page of 512 objects and each restore waited 30 s. A day's audit alone came to 9 hours | Surveys only slow down. Repair waits only where most of the margin is left, and only for the first 30 s |
| One pass walked everything in the log's order, and a new loss waited for its end | Surveys run beside repairs, and replace the queue |
| A scrub's finding waited up to 6 hours. So did files removed under a running box, an object listed just after its keeper's audit, and an output that lacked its second segment | The first changes the generation. The next survey finds the rest |
| A box that was up but never answered was never made up for | Silence counts, not the link's word |
| Audits queued behind a job's heavy work, and one slow restore held up its segment for 150 s | Brief work, and four restores at a time |
| Parts of an output were counted when stored, however long the job was then suspended | Keepers confirm every part before the commit |

## What a survey may cost

A day of the full grid is 576,000 objects and 14.4 million packs.

| Option | Verdict |
|---|---|
| Ask about every pack each time | Measured: 141 MB, or 6.2 s of the leader's segment. Too much for a command that people run in a loop |
| Compare a hash of each box's set of packs | Not built. A box also has expired and orphaned packs that await a sweep, so the sets differ on a healthy grid |
| Mirror each box's list on the leader | Not built: 115 MB of IDs |
| **Generations** | Chosen. 63 kB for the roll call, 0.35 MB for a box that restarted, 4.6 MB of fingerprints on the leader |

A new leader still pays the 141 MB, as it did in 0.3.0. A delegate in each cell could be sent each ID once instead of 25
times, if that ever matters. The figures are from 400 vaults on the simulated network, whose audit handlers were replaced
by one that lacks nothing. So they leave out the keepers' disks: a restarted box reads 36,000 headers once.

A sweep does not change the generation. If it did, every box would be asked about everything four times an hour.

**A wrong guess.** I took the network for the only cost, and expected a walk of the log to take a second. It took 3.1 to
4.3 s of CPU time on a busy server, nearly all in unpacking windows. An answer must come from a survey that began after
the question, so on a slow box it might always have come too late, and the grid would never have been green. Now a survey
skips unchanged windows if the last one found nothing and no generation has changed, which takes 0.1 s. When time
runs out, an earlier survey may answer, but only with bad news. Outputs are walked every time.

Answering from the last survey whenever the generations are unchanged would be simpler, and is wrong: an object can be
stored, lose a keeper, and be listed only after that keeper's audit.

## Needless writes

Three boxes were killed for three minutes, with real processes and 12 files. The figures are the bytes of new packs, as a
share of all that was stored. There was one run of each.

| Grid | s | Margin meanwhile | 0.3.0 | Now |
|---|---|---|---|---|
| 2 x 25 | 12 | 11 | 2.7% | 0 |
| 1 x 12 | 5 | 3 | 94% | 0 |
| 1 x 8 | 3 | 1 | 100% | 100% |

Where no box is left to add, repair stores everything anew with a lower k, hence the large figures. Input that keeps more
than half of s, and at least 3, now waits 15 minutes for a silent box instead of 2. The last row stays as it is on purpose.

Waiting is not free. It loses data that 0.3.0 might have saved if four or more further keepers, and more than s in all, fail
for good within those 13 minutes. In return the last copy waits 30 s instead of 2 minutes, goes first, and gets half of a
segment where it got a tenth, or one object in 30 s. Outputs never wait longer than before, and health is red throughout.

## Results

Re-imaging all eight boxes, each on a green `doctor`, takes 4 s with a small file and output, and loses nothing. With a
day's input, refilling one box moves every object of its cell once, since a keeper must rebuild an object to work out a
shard. That is about 27 GB, or 18 minutes of airtime, and 72 minutes at half of the segment. The margin is 14 there, so two boxes of a cell can be wiped
before anything is short, and one pass refills all that were wiped. This is calculated, not measured.

The check before a commit is one round trip, and ends as soon as enough keepers have answered. A keeper that has just
been paused can cost up to 1 s, after which the part is copied elsewhere.

## A survey before manifests

With 0.4.0, 400 boxes and a day of input (576,000 objects on 25 keepers each), on simulated 200 Mbit/s segments:

| Step | Traffic on the leader's segment | The leader's CPU time, on a busy server |
|---|---|---|
| Asking for the generations | 63 kB | |
| A new leader's first survey | 141 MB, which is 6 s | 7 s, with the simulated network |
| After a box has restarted | 0.35 MB | 4 s |
| While objects are short because boxes are silent | None | 4 s |
| While all is well | About 250 bytes for each new object | 0.1 s |
