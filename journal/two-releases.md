# Two releases at once

**Problem.** A dozen boxes are always being patched, yet an upgrade had to stop all of them, and had no way back. Tried box by box, nothing was served while 21 to 27 of 36 had the new release.

## The log, messages and records

They follow a *cluster version*, as in etcd. A release knows a range of versions, and acts by the one in the log. Finalizing is an entry, so every voter changes its rules at the same place.
Each box also keeps the version in `catalog/version`, and reads that file before it writes any. So a box that does not vote can refuse its folder too.

A forced recovery may give up the entry that raised the version, after boxes have stored new records. So a box that knows a higher version has the leader raise it again.

## The engine

A new DataFusion, or new time-zone rules, cannot hide behind a flag.

| Option | Verdict |
|---|---|
| Ship both engines in one program | Not built. It doubles the program and its build |
| Refuse other engines' requests, and treat those boxes as stragglers | What there was. The leader's engine may be that of a single box |
| Jobs see a view of the link in which other engines' boxes are down, and the lead follows most boxes | Chosen. `job` did not change, since it already rebuilds input from shards, which any box serves |

The lead moves only at 5 to 4, so that one restart does not tip it to and fro. If no voter has the commoner engine, one gives up its seat. The cost is that as few as 4 in 9 boxes compute.

## The drill

`tools/next_release.py` patches a copy of the sources: a rule of the audit log, a request and a record that this release cannot read, two swapped requests of jobs, and another token for every key.
A Cargo feature was weighed. It would have left make-believe code in six crates.

Two runs of `tools/rolling_drill.py`, on 2 x 8 boxes with windows of 10 s, lightly optimized programs, and a machine with a load of over 300:

| Run | Restarts | Windows | Provisional first | Close to first result, median | Worst | Jobs equal to the reference |
|---|---|---|---|---|---|---|
| 1 | 54 | 8 | 5 | 1.9 s | 3.4 s | 33 of 33 |
| 2, with a job after every step | 54 | 9 | 3 | 1.7 s | 2.8 s | 51 of 51 |

The first draft of the drill let an analyst's job count as its window's first result. That was mended before these runs.

**Not measured:** the main job at full size while half of the boxes compute.

## Tests that grew old

With the clock 800 days on, 5 of the 12 tests of stored clusters failed. One had a table with a day's retention, and four sent files again whose rows were by then over 366 days old.
A fixture is never made anew, so those clusters now start with `node.clock_offset_s`, on a fixed day. A preloaded library could fake the time too, but every machine that runs the tests would need it.
