# Checking the promises from outside

The simulator shares its code, and so its blind spots, with the product. It has no real process, log file or scheduler.
`tools/check` was written from the manual, to drive real processes. Its [README](../tools/check/README.md) describes it. Older entries use the
names that its files had before they became packages.

## Making the tests bite

- **A small input is hardly XORed.** With a million rows over the 2,300 batches of 25 boxes at r = 3, a wave sent 1.52 MB
  to deliver 1.58 MB. A matrix on that would have tested plain sending. Four files a box and the resolvable design give
  about 1.8 times without faults.
- **Phases are short.** The output phase takes about 50 ms. So the leader's log is polled every millisecond, and the
  victims are frozen by signal before `cluster fault` is called. Finding the output's holders by listing 50 folders of
  packs came after the commit four times in a row. The folders' modification times are quick enough.
- **A racing job's input cannot be known beforehand,** and a checker cannot try every subset of the files in flight. Each
  output row names its file, so one reference run settles a job.

## What they found

No wrong or lost byte. Three faults cost availability:

| Symptom | Cause |
|---|---|
| With no faults, on an overloaded machine, ingest was refused in 6 of 120 clusters | A box that heard nobody for a moment took all others for down, and ingest gave up at the first refusal. It now tries for 10 s |
| With full disks on the leader and 11 other boxes, there was no leader for 30 s | The logging library reports a failed write with `eprintln!`, which panics when that fails too |
| With 24 boxes away, a job with a 5 s deadline failed after up to 46 s | Pulls for one batch took turns, and each repeated the same failing fetch of 0.55 s. Sharing the failure gave 5.2 to 6.4 s |

The first guess about the last was that reducers were benched for input that they could not get. That was so, but mending
it did not help. Nor did ending an attempt after 2 s of such failures, because the next attempt queued behind the old
pulls.

## The service, from outside

Gaps, suspended jobs and the automatic r each had tests of their own, but none in which they met under faults.
`record_service.py` makes them meet, with DuckDB as the judge of every output. As a test of the test, the program of
commit 2546dfb, which had no gaps, broke `whatever_is_missing_is_named` 14 times in 8 windows.

| Found | How | Cause |
|---|---|---|
| A final result lacked 5 s of a box's readings | One record in eight, when a job was pinned between two files that were being sent again | After a lost spool, readings must meet to the second. That demand was kept only on the span before the gap. A file that was sent again brought its own ordinary silence, which closed the rest of the gap. `gap-partly-resent` tries every order |
| `table declare-lost` succeeded and did nothing | A box lost the last file of a record | A loss is no gap until its box delivers again. The command now refuses, and the recorded collectors go on for one more file |
| A provisional result of no files replaced a fuller one | Far beyond s, the scheduler left out every segment | It was exact for its input and named every box, but it hid the last window with an answer. Such a window now [has no job](missing-readings.md#a-result-from-no-rows) |

The checks had faults too:

- **Hardly any job was judged as being within s.** The nemesis struck new boxes as soon as it had mended others, which count
  as faulty for a further second. So nearly every stretch of 5 s seemed to have more than s faults. It showed when the new
  check of slots had 0 of 12 windows to judge, and missed its forgery. The nemesis now waits, about 80% of jobs are judged,
  and a record without any is void.
- **A result may name a box whose readings it has.** The first check of gaps called that a fault. But the box had not
  marked the window in time, and a window that stays incomplete gets no new job until its input changes.
- **A killed box holds its lock after `/proc/PID/exe` has gone,** so `wires.py` waits for its last thread.

A later review found the first of these changes stricter, at one price: no strike now falls within a second of a mend. The
third touches no assertion. The second is right by the manual, but left a hole: a first result that named every box and
read nothing passed. `no_result_is_empty` closes it. One that reads a single box and names all others still keeps its slot,
since the manual promises no more.

## On separate machines

**Chosen:** the same recorder on every machine, with the faults of whole machines merged in afterwards from a list of times.

| Option | Verdict |
|---|---|
| Clients that use only their own machine's boxes | What there was. No client sees both sides of a partition, and none outlives its boxes |
| Real boxes, with HTTPS | Not built. The machines had one address each and no multicast, so that is one box a machine and no coding |
| Emulated segments whose boxes listen on their host's address | Chosen |

A machine knows only its own lost files. The first `verify` waited until no box of its own was named, and so sat out its
90 s on a window that another machine's gap kept from running again. Now the machines meet, by each creating a table, and
then wait until no job runs.

As a test of the test, one grid ran with `fsync` disabled for packs and snapshots. The power cuts left over 6,000 empty packs on
each machine, and four checks complained. That grid also lost every voter's log, and then formed a new, empty cluster
without being asked. That takes disks that lie on all boxes at once.

Commit caf3321 lost no acknowledged byte. It broke three promises, none of which the checks on one machine had shown:

| Found | Cause | Fix |
|---|---|---|
| Two results lacked 4 s of a box's readings, and did not name it. With the other boxes whole they would have been final | A file crossed a window's end, and only its later part was listed before the box lost its spool. The log had already taken the hole for an ordinary silence | [fbc1a21](missing-readings.md#what-a-lost-spool-puts-in-doubt) |
| At 10 Mbit/s, no result came for minutes after a segment's return, in three runs of three | Control frames took most of the air, each segment dropped up to 950,000 frames, and the lead changed every 2 to 3 s. In one run the flood ended, but idle boxes then used a tenth of their share, and no put succeeded in the two minutes that were left. At 200 Mbit/s it did not happen | [43d9423](flow-control.md#a-collapse-that-outlasted-its-cause) |
| A job waited 43 s, until the heal, for a segment that could send but not receive, although that was within s | Its monitor's summaries still arrived, so its boxes counted as up | [The same entry](flow-control.md#a-collapse-that-outlasted-its-cause) |

In one run, jobs also took up to 21 s while the links had 2% loss, 5 to 10 ms of delay and 10% reordering. One machine then had
a load average of 30 on its 3 cores, and the cause was not found.

### After the fixes

Commit b640971 ran once, with the same seed, faults and limits, on machines of 8 cores.

- **No livelock.** Every window had a result. After the last power cut a segment dropped at most 283 frames, and control was
  under 27% of its bytes.
- **The deaf segment held nothing up.** The grid for which it was within s committed 7 jobs in its 10 s.
- **No unnamed loss,** in 117 lost spools. That shows little, since the first one needed the livelock. `spool::model` is its test.

Yet no grid passed:

| Found | What is known |
|---|---|
| On the lossy links, a job of 124,000 rows ran for over 25 s under one leader, while others ran in 1 to 2 s | So the overload was not the cause. It spent 4.9 s in the map and 18 s in the reduce, 6 s of that after the links were clean. When a power cut ended it, its reducers were still having input rebuilt. The suspect is the pulls' patience, which is 4 s before a rebuild, doubles with each try, and is 16 times that in a crowd. This is not proven |
| On another grid, four jobs then took 21 to 28 s | The same query was slow there too, and six leaders were struck in 25 s. Each new one began the jobs again |
| A first result came 10.1 s after its close | On the lossy links, three leaders were struck within 5.1 s of the close. The fourth ran the job in 3.9 s |
| At 10 Mbit/s, a join of one window took 250 to 421 s, and a queue of analysts' jobs outlasted `verify` by 4 s | Its small side, of 0.7 MB, goes to every box with the stage, and again after each suspension. That map took 7 to 9 s, and windows closed every 10 s. It was as slow at caf3321, amid the livelock, and took 5 s at 200 Mbit/s |

No limit was changed. `verify` now records that its wait ran out and goes on, so that such a record fails but is judged in full.

### The run that passed

Two changes followed. 21e84d3 sends side inputs only to cells that lack them. 6f8dda6 fits the emulators' datagrams to the MTU:
a full one had been 23 fragments, so the 2% of loss had been about 37% for it. Commit f4fe614 then ran once, with the same
seed, faults and limits, and [all four grids passed](#the-runs-before-030).

| | b640971 | f4fe614 |
|---|---|---|
| Slowest new job on the lossy links, 3 x 10 and 3 x 5 | Over 25 s, and 28 s | 3.2 s and 5.3 s |
| Latest first result within s, 3 x 7 | 10.1 s | 9.3 s, at another window |
| `verify`'s wait for idle, of 90 s, 3 x 8 | 94 s | 52 s |
| Slowest analyst's job | 421 s | 394 s |

That is one run of each, and the strikes follow the leader, so they differ between runs. The pass shows less than it seems to:

- **The second change mends the rig, and so makes the fault milder.** It is now the fault that was meant. Why the product
  stalled for 18 s under the heavier loss is still not known.
- **The first did not cure the slow join.** One of a single window took 394 s. In its first 253 s it was begun again 49 times,
  all but one after a strike or an outage. But then, under one leader and with no faults, 14 maps in a row were suspended before
  they ended, 12 of them after about 9 s. The next took 6.6 s, as long as before the change, and the rest of the job 1.4 s. The suspect is
  that a transfer which is cut short starts from nothing, so no box ever has the side inputs to keep. The logs cannot prove it.
  The change's test suspends only after the map. So the shorter wait for idle may be luck.

### A review of the checks

| Change | Verdict |
|---|---|
| Faults are counted from spells, and not from depths | The same counts as before, at all 1,742 strikes and mends of six records up to their first power cut |
| A client on a struck machine is excused for having no result | Too loose: an outage of any length excused the whole wait. Now 15 s without one are held against it, and a forgery tests that |
| `declare-lost` may count 0.25 s early | Needed between two clocks, and 0 on one machine. But a declaration had always excused all of its box's readings. Now it excuses only the files that were lost |
| Only a sound record is forged | As strict, since the other kind fails anyway |
| The tests of 9bdd0b8 expect k = 11 | As strict. The old case stays for one segment, no limit moved, and a case was added |
| The tests of fbc1a21 begin with `AdoptDoubts` | No assertion changed. But they no longer test the rule by which 0.2.0's logs replay |
| `verify` goes on when its wait for idle runs out | The record still fails: with that outcome forged into two real records, `refusals_are_clean` complained. But `verify` itself now exits with 0, so only `check.py` tells |
| The tests of 43d9423 and b640971 | All new. No assertion or limit was changed |

Reading 21e84d3 showed no way to a wrong answer. Kept side inputs are found by the digest of the whole stage, which covers them,
and a box that has lost them asks again or refuses. Its test does not cover a box that drops them for lack of memory.

Reading fbc1a21 showed one edge of its known limit, which was not reproduced. A folder records a mark before the log has it.
So a copy made between the two passes for one from after that mark, however late the mark is committed.

## The sweep's stored list

Since c2037a4 a box keeps `sweep/listed-v1`. The file cannot make a listed pack go, since the log alone says what is listed. It
only lets a box skip the condemning of a pack that is not. So the one danger is an ID in it whose object is still on its way to
the log. These ran at 207e769, on 2 x 4 boxes that swept every 10 s:

| Trial | Result |
|---|---|
| Every box's file is stale, another box's, flipped, cut, random, of a huge length, a list of all packs, or a folder | All 229 packs of files and results stayed, and expired ones went |
| Forced recovery, on a true word and on a false one. Then the absent voters return | Nothing was lost but the commit that the false word gave up. A file from that time could be sent again |
| An origin sleeps between its put and its entry, while the others have stale, copied or flipped files | The packs went, and the entry was refused |
| The same, but the files are forged to hold that object's ID | Its packs went from every other box, and the file was acknowledged |

The last is the test of the test. The file has no checksum, but damage would have to hit a random ID of 64 bits. The origin must
also sleep between two sweeps of its own, or it condemns the object itself when it wakes, and the trial shows nothing.

Reading showed one way to that state without forgery, which was not reproduced. An entry commits, but its origin sleeps before it
hears so. The log then drops the entry, by expiry or by a forced recovery on a false word, and the keepers sweep. If the origin
sends the entry again as it wakes, nothing refuses it. Keepers that had not restarted did the same before c2037a4.

## Early markers

2964bac let a marker that came before its window's close mark the window at the close. But a mark also ends every earlier window,
so a window could be final while it lacked readings. 7cfdc30 took that change out. Each case ran once on each commit,
with 5 boxes, one collector, and windows of 10 or 20 s. *Short* means a final result that lacked readings.
Where the rest arrived later, a whole final result followed.

| The collector | 207e769 | 2964bac | 7cfdc30 |
|---|---|---|---|
| Is 6 s behind, with markers in order | Whole | Whole | Whole |
| Is 6 s ahead, with markers in order | The last window is not final | Whole | The last window is not final |
| Writes two whole windows and their markers early, in reverse order | Not final | Whole | Not final |
| Has a file open at its marker, or 100 waiting on a paused box | Whole | Whole | Whole |
| Writes 112 markers far in the future | Whole | Whole | Whole |
| Loses its spool after an early marker, with all files acknowledged | Whole | Whole | Whole |
| Loses its spool with a file waiting, and is at most 2 s ahead | Not final | Not final | Not final |
| Writes an early marker, and then the box restarts | Not final | Not final | Not final |
| Marks the next window in advance. This window's last file is over a window late, and leaves more than an ordinary silence | Whole | Whole | Whole |
| The same, but it leaves an ordinary silence | Whole | **Short** | Whole |
| The same, but that file is open, and was begun in the window's last 2 s | Whole | **Short** | Whole |
| The same, but that file is lost to a copy of the folder from after the last mark | Not final | **Short** | Not final |
| Marks the next window after this one's close. This window's last file is later still, and leaves an ordinary silence | **Short** | **Short** | **Short** |
| Has a file open from the window's last 2 s, and delivers all of the next window | **Short** | **Short** | **Short** |
| Is 6 s ahead, loses an open file with its spool, and writes the marker again | **Short** | **Short** | **Short** |

Of the 24 cases, 10 were short at 2964bac. At 7cfdc30 the same 4 are short as at 207e769. They are the last three rows:

- **A marker out of order,** in two cases. With few or irregular readings, an ordinary silence is nearly a whole window. So a collector
  must write a window's marker only after the files of all earlier windows. In one case the marker came 7 s before its own window's close.
  It did not end that window, but it did end the one that had already closed. The manual
  now says so.
- **A file that is begun within 2 s of a close** counts as the next window's, and does not hold the mark back. The manual says so.
- **A lost spool** puts only the next 3 s in doubt, or a fifteenth of a window if that is more. The manual
  lists this loss as one that cannot be seen.

The pause was tried too, by stopping a box for 1.3 s at a time around its survey. At 207e769 it set its time back in two clusters of
three. At 2964bac and at 7cfdc30 it did so in none of three. Two more clusters were paused whole for 61 s, which showed nothing at any commit.

## A dead box's port

At 7cfdc30 the *record* on the emulator broke `refusals_are_clean`, with seed 7302 and 120 s of load. Four reads through n007 were
told that their token was not valid. All other checks of that record held. It was not run again, and so was not forged either.

n007 was dead at the time. All four reads fell in the 1.7 s between its kill and its restart. It then came back on a new port, which
happens only if it cannot bind the old one. So another process held that port, and it answered in the program's own words.

Six shards of the matrix were starting clusters of 50 boxes on the same loopback, each with its own tokens. The suspect is one of
those boxes, which was right to refuse. That is not proven, since a test that passes keeps no logs. A real box has a fixed address
and port. The recorder cannot tell whose box answers, and that is not fixed.

## What the soak run can miss

a30b277, 785b984 and 9d25a54 all made its checks stricter. The last fails a run in which no voter's floor can be judged. Of 20,000
made-up sets of readings, it passed none that had failed before. These holes are older, and remain.

**Leaked copies of a large output.** `output_copies` names every holder of any part, and each is allowed the whole output. With a
second copy of every output pack planted on 8 boxes, the disk level showed all of it for outputs of one part. For three sorts
in many parts it showed 3 MB of 99.

**A leak on a few boxes.** The floor is that of the median box, so the leader is held only to the peak's 25%. Made-up readings of
400 boxes, with a heap of 55 MB and 73 results between the two spans, passed with each of these:

| Leak | A window | At 96 windows a day |
|---|---|---|
| On the leader alone | 450 kB | 512 MiB in 12 days |
| On every voter | 28 kB | In 200 days |
| On every box | 3 kB | 105 MB a year |

If every box that does not vote restarted that afternoon, their memory's floor is not judged, and the run still passes.

A leak that goes by the clock is also 180 times smaller in a day of 5 s windows.

## The runs before 0.3.0

These ran on one machine, on the emulator or in network namespaces.

| Check | Commit | Size | Result |
|---|---|---|---|
| *record*, on the emulator | 7cfdc30 | 99 jobs, 66 boxes struck | **Failed** `refusals_are_clean`: four reads were refused at [a dead box's port](#a-dead-boxs-port), which another process had taken. All others kept. Not run again |
| *record*, on real multicast with 1% loss | 7cfdc30 | 101 jobs, 55 boxes struck | All kept |
| The same, with half of the boxes at c2037a4 | 207e769 | 85 jobs, 51 boxes struck | All kept |
| *record*, on real multicast under five power cuts | 7cfdc30 | 43 jobs | All kept but `completes_within_s`, which cannot be judged there |
| *service*, on the emulator and on real multicast | 7cfdc30 | 118 results, 199 boxes struck, 24 spools lost, 4 changes of design | All kept. 18 of 30 windows were within s, and their first results took up to 6.1 s |
| *matrix* | 7cfdc30 | 130 tests | All passed |
| The `/shuffle` part of the *matrix* on real multicast | 7cfdc30 | 24 tests | All passed |
| `full_disk.py` | 7cfdc30 | 5 boxes | Passed |
| Early markers and skewed collectors, by scripts that are not kept | 7cfdc30 | 24 cases | In 4 a final result [lacked readings](#early-markers), as at 207e769. They are limits of marks and gaps |
| A box that is paused while it asks for the time, likewise | 7cfdc30 | 5 clusters | None set its time back |
| Part of the *matrix* with four other queries | bd30f7b | 92 tests | All passed |

These ran once at commit f4fe614 on [four virtual machines](../tools/check/README.md#on-several-machines) of 8 cores, all four grids at once. The
busiest was 71% busy at the end. Three had a segment each, and all had clients. For 260 s each struck one or two of its boxes at a
time. Meanwhile each was cut off in turn, one could not send, one could not receive, one was paused, and all three were
parted. For 26 s the links between them lost 2% of packets, and delayed, repeated and reordered others. Two machines lost
power with their unsynced writes, and then all did, twice.

| Check | Grid | Size | Result |
|---|---|---|---|
| *record* | 3 x 10, s = 6, 1% loss | 330 jobs | All kept. On the lossy links the slowest new job took 3.2 s |
| *record* | 3 x 5, s = 7 | 342 jobs | All kept. There it took 5.3 s |
| *service* | 3 x 7, s = 9, 10 Mbit/s | 114 results | All kept. 18 of 26 windows were within s, and their first results took up to 9.3 s of the 10 allowed |
| *service* | 3 x 8, s = 6, 10 Mbit/s | 119 results | All kept, but only 3 of 26 windows were within s, so this says little about slots |

Three changes of the program are later than f4fe614, and were checked on one machine only. c2037a4 stores the IDs that the
sweep has seen listed. 207e769 keeps the link's replay window and frame keys in less memory. 2964bac makes the time survey
ignore an answer that waited through a pause.

Every forgery of the four machines' records was caught. Two things were slow, and are [not fixed](#the-run-that-passed):

- At 10 Mbit/s with windows of 10 s, analysts' jobs took up to 394 s. No promise limits that.
- When the emulators lost about a third of the full datagrams between segments, at commit b640971, jobs took over 20 s and
  broke `completes_within_s`. Such loss has not been tried since.

Memory and disk stayed level through one shortened day on 400 boxes, at commit 7cfdc30.

### The matrix

All 100 gave the reference bytes at commit 7cfdc30. These are the seconds from the strike to the fetched output, with six
clusters at once, beside other checks, on one machine of 32 AMD EPYC cores.

| Choice | Kind | before | map | shuffle | reduce | commit |
|---|---|---|---|---|---|---|
| holders | kill | 1.4 | 1.3 | 1.5 | 1.5 | 1.4 |
| holders | pause | 1.2 | 1.1 | 1.6 | 1.0 | 0.1 |
| holders | slow | 1.9 | 1.9 | 1.1 | 0.8 | 0.5 |
| holders | cut | 2.2 | 1.3 | 1.3 | 1.5 | 1.6 |
| holders | wipe | 0.9 | 1.2 | 1.3 | 1.0 | 0.7 |
| segment | kill | 1.1 | 2.9 | 1.2 | 2.0 | 1.7 |
| segment | pause | 1.8 | 1.5 | 3.3 | 1.8 | 1.4 |
| segment | slow | 2.2 | 2.6 | 1.6 | 0.8 | 0.2 |
| segment | cut | 1.7 | 1.3 | 1.3 | 1.6 | 0.9 |
| segment | wipe | 2.0 | 1.4 | 1.5 | 1.9 | 0.9 |
| voters | kill | 2.1 | 2.1 | 1.8 | 1.4 | 1.8 |
| voters | pause | 2.0 | 2.1 | 2.6 | 2.2 | 1.5 |
| voters | slow | 3.1 | 2.5 | 2.5 | 0.9 | 0.6 |
| voters | cut | 2.1 | 1.9 | 1.6 | 1.5 | 1.8 |
| voters | wipe | 1.7 | 2.2 | 1.6 | 1.7 | 1.4 |
| output | kill | 2.0 | 1.8 | 3.0 | 1.0 | 1.4 |
| output | pause | 1.8 | 1.7 | 1.7 | 1.4 | 0.5 |
| output | slow | 3.9 | 3.0 | 1.7 | 0.9 | 0.2 |
| output | cut | 1.9 | 2.0 | 2.0 | 1.5 | 0.1 |
| output | wipe | 1.4 | 1.9 | 1.9 | 1.9 | 1.7 |

### Planted bugs

The checks also catch real bugs. A program built with four patches from `crates/sim/planted` failed as follows:

| Planted bug | Caught by |
|---|---|
| One copy of the output too few | *record* `output_is_on_disks` |
| Two racing queries share an ID | *record* `one_job_for_an_id` |
| Reads skip the quorum | *record* `no_stale_answers` |
| A failed holder's rows are skipped | *matrix*: wrong bytes in 4 of 4 strikes during the shuffle |

## From marks to receipts

Seventeen aimed trials had each drawn a short, doubled or lost result out of 0.3.0. Most pass trivially once only receipts make a result
final, because their collectors send none. So each became a process test in `crates/xorcast/tests/processes/spool/` that also ends with
the delivery that must be final. They were written from the design, by someone who had not written the ledger.

- **How a test shows that nothing is final, without a clock.** Sleeping and then looking is slow and proves little. A test waits until
  the schedule has given some result, has `submit` refuse with the right reason, and reads every job that was ever called final. It
  reads them again at the end, so a short final result that lived for a moment is caught too.
- **What they found.** The ledger knew a file by its digest alone, which is right for a spool and wrong for `ingest`. A receipt that
  named two pushed files with the same bytes was content with one. And bytes that had been pushed for one window satisfied a receipt for
  another. Both gave a short final result. Serving "the result with most rows" also kept a withdrawn file's rows on show.
- **A wrong guess.** A provisional result names the sources that were lacking at its pin, and a receipt alone starts no new run unless it
  completes the window. Tests that sent the file first waited for ever for a shorter list. They now send the receipt first.
- **The listing whose answer is lost** could not be caught through `ingest` in two minutes of tries. With the leader paused, the command stalls on
  reading the table, before anything is stored. A spool has the table at hand, so the test goes through one.
- **The service check** now sends a receipt for every window. At the end it sends again only the receipts that a lost spool had held. Sending
  all would hide a receipt that the grid had dropped.
- **A dead box's port** can no longer go to another cluster: each test has a network namespace of its own.

The example collector hard-links its outbox into the spool, because a copy would double what the flash is given. Its further receipts
repeat the earlier lines, because one with the same name replaces a receipt that a stopped box has not yet taken.

## Standing jobs, from outside

The service check could not have seen a fault in the rounds. Its one schedule groups by file, so it has no slots, and its collectors send no
corrections. `record-standing` was written from the manual by someone who had written none of the engine.

| Question | Options | Chosen |
|---|---|---|
| Which files did a provisional result read? | Name the file in every row of the output, as the other recorders do. Or ask `/v1/job/input` | Ask. The file would have to be in the key, and that is not the main job. The list is not trusted: it must agree with what was written, vouched for and acknowledged, and DuckDB's answer on it with the bytes |
| How does a window of 20 s get 15 slots? | Real windows give four closes an hour. Or a second timestamp that runs faster | Both: short windows group by the second timestamp, and one run has windows of 70 s on the real one |
| How does the power fail just at a close? | A command from outside is seconds late | The machine's boxes are frozen by signal 0 to 0.5 s after the close, and the power is cut while they are frozen. Unsynced writes are lost all the same |

### The runs before 0.4.0

Each grid had 4 x 8 boxes with s = 12, a segment on each of four machines with 4 cores. The recorders struck boxes throughout, and wiped four in each
standing run. The links were real, and so were the power cuts: of all machines, once just after a close, and of single ones.

| Run | Further faults | Results | On rounds, with a stand-in, over results | Broken |
|---|---|---|---|---|
| Standing, 30 windows of 20 s, before the fixes below | 3 partitions, lossy links, 6 power cuts, 3 of them the leader's at a close | 858 | 409, 58, 84 | `every_window_ends_whole`, for 14 of 130 |
| Standing, 6 windows of 70 s, the same program | 2 partitions, 3 power cuts, and one machine back on old disks | 160 | 76, 14, 19 | Nothing |
| Clients, beside that | The same, without the old disks | 335 | | Nothing |
| Standing, 30 windows of 20 s, commit 86ff7cb | 3 partitions, lossy links, 8 power cuts, 2 of them the leader's at a close | 817 | 422, 61, 88 | `every_window_ends_whole`, for 6 of 130 |
| Clients, beside that | The same. Its load ended before the last 6 power cuts | 382 | | Nothing |

Every result had DuckDB's bytes. No acknowledged file was lost, no ID had two outputs, and no short result was final. On the last program, the
12 closes that were within s had their first results after 1.6 s at the median, and 6.0 s at worst. The windows are small, about 100,000 rows, so these
runs say nothing about memory or eviction.

With each program, a job was also committed, the power cut, and all 25 voters put back on old disks. The log waited and named its witnesses. After a
forced recovery, the ID gave its old bytes, though other input had been sent since.

**What is still broken is a matter of time.** `verify` gives old windows 300 s to take in their corrections, and that limit was not changed.
The first program starved one schedule's reruns. The last moves all of them, oldest first, but had not come to the last six. Each of those
was rightly called provisional. Reruns get a tenth of the time by design, and less in fact, for two reasons:

- Reruns of several schedules run side by side, and each is charged in full. Four that took 2.1 s together were charged 4.7 s.
- A rerun that sits through an outage is charged for it. After a pause of 100 s, a correction was still waiting when the trial ended 160 s later. By calculation it
  waits 450 s, and never over an hour.

One aim failed. To have the leader on the machine whose power was to go, the others paused any leader of theirs before the close. That worked in one try of four.
Asking who leads, and then cutting that machine, always did.

## Turning the manual's caveats into wrong results

Each caveat and limit was tried on a small cluster, as a user who follows the manual. Five gave way.

| Found | Cause | Now |
|---|---|---|
| A final result had 300 of 900 rows, with the example collector as shipped | Its outbox forgets file by file. `--resend` then wrote the receipt of a half-forgotten window anew, from what was left | A receipt keeps its lines |
| A final result had 5 of 1,800,005 rows, and nothing had been lost | A further receipt replaced the first while the box was down, and was taken before the older files beside it. With small files the first try missed it, because they were all listed before the job began | [The receipt waits](receipts.md#a-further-receipt-that-replaces-the-first) |
| After a forced recovery, a window's third final result was served, though its fifth was in the log | Jobs came back in any order, and the last was taken by its place in the log | The highest revision counts |
| After a forced recovery, a new final result of 10 rows replaced one of 20 | The result came back, but not its last file or receipt, so the window ran again | Its input counts as lost. The first fix missed a revision whose output was lost too |
| Whole windows stayed provisional for nine minutes, the last two on an idle grid | A rerun was priced by its last job's time, which included an outage. It then needed nine times as long with no rerun of any schedule, and held up all behind it. The first script passed, since with windows of 900 s the outage must last over 90 s | A first final result does not wait, and reruns are charged afterwards |

Each was tried again on commit 86ff7cb, and held. These held from the start:

- Text, NULL rows, floats and clashing names pass unchanged through `results.NAME`. A roll-up and a lookback report late rows, and are no longer served after a withdrawal beneath them.
- Of 66 awkward bounds in `WHERE`, 28 gave the answer of reading every window, and 38 were refused.
- 23 queries with awkward keys gave the reference bytes in 69 jobs, as schedules or beside them. 17 of the jobs built on kept rows.
- A file whose first window has expired counts once in its second. A withdrawn one stays out. A dropped table's receipts vouch for nothing.
- A source is remembered when its files expire or are withdrawn, and when its spool is gone. Links, odd names and folders that appear while the box is down all owe a receipt.
- `declare-lost` excuses neither the open window, nor a file that a later receipt names. `withdraw` refuses a name that two files have.
- With old disks on the voters, or on all boxes but one, the log waits. It cannot be founded again, even after every box is wiped.

### The three short finals that remain

[The argument](receipts.md#three-short-finals-that-no-rule-closes) is that a right delivery looks the same to every box. It holds for the three cases as it states them.
It did not hold for a neighbour of the first, where the files were still in the spool. That is the second row above.

| Case | Verdict |
|---|---|
| A further receipt omits files that were lost | It breaks the contract, by which a receipt names every file of its window. But "receipts add up" invites it, so the manual must keep saying so in bold |
| A collector is installed while its box is down | Within the rule that a box counts until it says that it has no folder. The grid could tell that it does not know, by counting every box that is down. So this is a choice between two promises, and not an impossibility |
| Plain CSV is cut in its last cell, and pushed | No reader can know, and a receipt from the whole file catches it. Without one the result is wrong and the command says nothing. Only `require_line_end`, which is off by default, refuses it |

### A review of the simulator's oracle

No check was loosened without cause when rounds were struck and queries began to fail on part of a window.

| Change | Verdict |
|---|---|
| A window may end provisional if every source was stopped | Right by the rule. It is allowed only by the simulator's own record of the operator, the whole input is still required, and a final result there now fails |
| A job may fail if the reference run does, and its window needs no result | As strict: a commit is then a violation. The reason for the failure is not compared |
| An operator sometimes declares lost a source that has sent its receipt | A new case. It slightly thins an old check, since any `declare-lost` excuses that source's window from the test for named files |

Its collectors always name every file in a further receipt, so it could not have found the replaced receipt.
