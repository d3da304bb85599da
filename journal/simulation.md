# Simulating the whole box

## The problem

The promises fail in rare orders of events, which tests with real processes reach slowly and cannot replay.

## The choice

Turmoil was the first candidate. It has no bandwidth model, and the link already had to run over an in-memory channel
that charges airtime. So all boxes share one tokio runtime with a paused clock and a seeded scheduler. We did not build
the turmoil version. The shared runtime costs one thing: a box's timers cannot be frozen, so a pause freezes only its link.

The simulator starts the same `Node` as the program does, with only the link's driver, the disk, the CPU pool and the
query engine exchanged. A seed takes about 0.4 s of one thread on average, for 20 simulated seconds.

The oracle keeps its own record of what clients were told, and makes each file's rows from the file's name. It takes only
the list of pinned names from the cluster, and checks that list against what was acknowledged and when.

## Passing meant little at first

The first 240 seeds all passed. Counting what the runs had met showed why: of 1,089 committed jobs, 3 had seen a box go
down. Toy jobs are short, and blows at random times fell between them. The enemy now watches a job's phase and strikes in
one of its choosing (bd4e39a). In 10,000 seeds that is about 15,000 blows inside a job, and 500 jobs that regrouped around
a box that went down. A blow to the leader is not among those 500, since the next leader's timeline starts afresh.

Ten planted bugs then measured the checks. Nine were caught, each by 14 or more of 240 seeds. The tenth, trusting a
restarted voter's disk, was caught by none. It needs four faults in order: cut off a minority, commit, roll back one of
the majority, take away the rest. The enemy now plays that sequence on purpose, and 7 or 8 seeds of 240 catch it (a34393d).
The lesson is that other bugs with long recipes may be as invisible as that one was.

## What it found

Six of the first 5,000 seeds failed, all in the replicated log and all by hanging: five through voters with full disks,
and one because a lone voter kept stepping down. [The log's entry](replicated-log.md) has both. Since then two sweeps of
10,000 different seeds, at a34393d and 2affa48, have passed. No seed has given wrong bytes without a planted bug.

## A promise that had to be worded with care

"At most s boxes stay down, so the job commits" is false after a power cut: s dead voters leave s+1 of 2s+1, which is
short of three quarters. The script therefore lets an operator force recovery, but only when boxes really are lost. With
none lost the cluster must recover alone. About one run in ten forces recovery, and must still lose nothing.

## Simulating a cluster in service

Receipts replaced guesses about when a window is whole, and came with tests of the orders of events that we had thought of. The
spool already ran on a trait, so it got a simulated file system, and the toy engine got rows with a time.

**How the checks see.** A client that polls misses the pins of windows that expire, and cannot tell whether a receipt was
acknowledged before a pin or after it. So the checks hold each leader's handle and read every state as it is applied. Simulated
time stands still until they have looked, which orders pins and acknowledgements without a position in any reply. It also lets
them ask of any state "would a job be final now?", and not only of the few that a job happens to pin.

**The ending must not cover up.** If collectors sent everything again, that would mend whatever the cluster had lost. They send
only what was never acknowledged, and the operator touches only files that are wrong and receipts that will never come.

### What it found

137 of the first 200 seeds failed, most on two rules that were known to be unbuilt. The rest, with what was found by reading the
code to write the checks:

| What was wrong | How it showed | The rule now |
|---|---|---|
| After `withdraw`, the old result was served for ever, because it had most rows | 14 of 300 seeds | A later result replaces it unless it could read less |
| A file with rows of an expired window and a kept one was acknowledged again without the expired rows | 12 of 300 | The ledger remembers which of a file's windows have expired |
| A file that was pushed whole satisfied a spool's receipt, so a final result had another window's rows | 3 of 300 | A spool's receipt waits for the spool's copy |
| On three boxes with one down, a box never learnt the time, so nothing was scheduled | 1 of 200 | Two clocks that agree will do there |
| After a crash, a claimed file and a newer one of its name blocked each other for ever | 1 of 1,200 | The claimed one goes first |
| A pusher stopped being a source when its only file was withdrawn | By reading | Withdrawn files count for that |

The blocked pair was hidden in most seeds, since the collector sent the same rows again under another name. A run now also fails
if a spool does not empty, and 3 of 120 seeds catch that bug.

It missed five wrong finals that tests of real processes found: twins among pushed files, bytes pushed for another window, a
stopped source with a half-written file, a link to a folder, and a window that starts inside another. Its collectors never did
those things. For the stopped source the checks were also too kind: they let an operator's word excuse any file. They now allow
that only in place of a receipt that has not come.

Standing jobs passed from the first. 2,395 of 6,615 results were built on rounds, 418 of them with rows that had to be rebuilt.

### Planted bugs

Of 120 seeds each: a receipt not needed 120, a named file not awaited 107, `later_rows` miscounted 94, a share updated twice 80,
strays not counted 59 or not synced 59, a touched slot not reduced 48, a file removed unlisted 46, today's lookup 42, both routes
count 40, a withdrawn file stays in shares 26, an unnamed file passes 24, no tombstone 16, the lookup not in the fingerprint 12, a
lost task followed 9, listed taken for stored 9, an expired part not listed 7, the leader's own clock 1.

Three were caught by none. A box was never down before it had been asked about its folder, and a push seldom came long before the
spool's copy, so the plot now plays both on purpose. The third, keeping a share that missed an update, was mostly undone by the
next line, which drops the shares of owners that are down. The planted bug now removes both. The three are now caught by 1, 2 and 1 of
100 seeds. `withdrawn-returns` and `receipt-excused` were caught by none of 100, for the same reason: each needs two rare acts on one file. Now a
collector sends a file again after half of the withdrawals, and the operator sometimes tries `declare-lost` on a file that a receipt left out.
They are caught by 9 of 40 seeds and 1 of 120. `history-cut-short` had only never been run: 1 of 40.

Each rule of standing jobs now has a planted bug. A run stopped at the first 40 seeds that caught it.

| Rule | Planted bug | Seeds that catch it |
|---|---|---|
| Only the pin defines the input | `withdrawn-file-stays` | 11 of 40 |
| A token's streams cover the pinned chunks once | `share-updated-twice`, `lost-task-followed`, `unheard-file-skipped` | 23, 2 and 12 of 40 |
| A result is reused only on proof | `silence-is-proof`, `touched-slot-not-reduced`, `stale-share-kept` | 10, 14 and 1 of 40 |
| A file is known by its listing, not by its object | `repaired-file-counts-twice` | 1 of 80 |
| Fingerprints cover the plan and the lookup versions | `plan-not-in-fingerprint`, `lookup-not-in-fingerprint` | 1 of 200, 10 of 40 |
| An error on part of the input decides nothing | `error-is-empty` | 6 of 40 |
| What is kept has a digest | `kept-rows-unchecked`, which also plants the damage | 24 of 40 |
| Reused parts of an output are confirmed before the commit | `output-not-confirmed` | 2 of 200 |

Two of those rules had never been exercised at all. No toy query could fail on some rows and succeed on more, so one key now overflows unless it has an
even number of rows. And no toy output was long enough for a revision to reuse a part. With long outputs the last bug still passed 240 seeds, so the
plot now takes a pack from a running box just before a correction.

All 50 planted bugs were then run, and each was caught. `own-clock-expires` and `silent-box-not-counted` passed 240 seeds until half of the wild clocks went to
the leader, and the first absence to a box with a collector: 1 of 80 and 1 of 120. `log-terms-not-skipped` still takes 1,000 seeds.

Blows had been aimed at rounds by guessing when one was due, 73 times in 200 seeds. In a fifth of the seeds the enemy now hears each round's first
call, and strikes within 50 ms: 408 rounds in 200 seeds, and 47 more in which the regime left no box to strike. Every committed output is read
and compared, but for those that more than s lost disks took first.

### The first start of 400 spools

We had blamed a roll call that named every box. With that gone, 304 of 400 spools were still full after 60 s at 5 Mbit/s. Counting
calls showed two other causes. Spools that waited for their table made 1,160 reads of the log a second. And when it came, their
proposals piled up into appends of 100 kB for each of 24 followers. That is 4 s of air against a timeout of 3 s, so the same appends
were sent for ever. Retries are now spread over a time that grows with the grid. Spread over 8 s, all spools were empty 12.4 s
after the table was made, but the waiting still filled four fifths of the leader's segment, since each read costs a round of
heartbeats. So it is 16 s now: the spools are empty after 14.6 s, and the waiting takes under two fifths.

## Ten thousand seeds of each kind, with standing jobs

At 63415d5, on four machines of 8 cores. All 10,000 seeds of the plain simulation passed, in two minutes. Of the service's seeds 20,000 to 29,999, one failed, in four minutes.

In seed 23050 the operator stops a table's only source. One window then never becomes final, and says that the table has no source. That is a result that is withheld,
not a wrong one. The rule is right, since nobody vouches for such a table, and the check was at fault. It now wants a provisional result of all the rows
there, and only if the operator has tried to stop every collector. One seed in twenty ends by retiring all sources, and `sourceless-is-final` is caught by 2 of 40.

## Ten thousand more, with every round struck

At afb6d6c, seeds 100,000 to 109,999, on four machines of 8 cores. All 10,000 plain seeds passed, with 43,614 committed jobs. In service 130,526 outputs
were compared and 18,703 rounds struck, and no output differed. **Six seeds failed.** Three of them were wrong final results, each after an operator's command.

| Seeds | What the check says | What the events show |
|---|---|---|
| 101423, 102597 | Final, without a file that a receipt names | The box has been down from the start, so the log knows only its table's folder, and not the source folder inside. The operator declares `.` lost, which is all that the box is known to owe. But that also gave up the folder inside. Mended: such a box can only be given up whole |
| 104323 | Final, with two rows of another window | A spooled file is withdrawn, and then pushed whole. It was struck off, so the spool's receipt names it and does not wait for the spool's copy. Mended: a push that lists the file makes the receipt wait again |
| 100580, 105214 | A window waits for ever for a file | Both receipts name an empty file that was acknowledged, and forgotten when the window in which it arrived expired. Mended: see below |
| 108642 | A spool is not empty after 360 s | The simulated collector sent a file again that had just been taken. Mended: see below |

Before the last changes to the plot, 9,000 service seeds had passed. The first two seeds come from aiming the first absence at a box with a collector.

### The empty file, the fourth pass, and a second look at the checks

A file without rows does not show which window it is for. We first kept it while any window up to its arrival was kept. That mended 105214, where it came
late, but not 100580, where it was dated to the window before its own. So no window decides now: each box's newest 256 such files stay, whatever expires.
We did not excuse the digest of no bytes, since a file with a header alone has the same trouble. A receipt that names an older one waits until it is sent again.

In 108642 we had blamed the holding back of receipts, wrongly. A spool without leases takes 90 s a pass, and its two collectors take turns, which makes three.
The simulated collector learnt of removals up to 0.4 s late, and so sent a file again that had just left. That made a fourth. It now looks first, and
the run ends after 294 s, with the limit unchanged.

The check of an expired window's age had been waived in all of Amnesia if the window was still there. It is now waived only after a forced recovery, and for a
window that has had a scheduled job. Reading the mend for 104323 found one more wrong final: a file of two windows, withdrawn by one and pushed into the other.
A withdrawal now strikes the file off in all its windows. The simulated operators had not hit that in these seeds.

## Removing the schedule

Since 0.5.0, a quarter of the service seeds of the regime Within, about a tenth of all, remove the schedule and set it again. A second reader (a model) found
that justified. It adds an operator's action and changes no check, limit or timing. It was not made in answer to a failure, and the other seeds keep their runs.

## Which check catches which planted bug

| Promise | Check | Planted bug | Seeds of 240 that catch it |
|---|---|---|---|
| The reference's bytes | Each output against a reference on the files acknowledged before the job | A failed holder's rows are skipped | 24 |
| Stored durably | Outputs are on max(2, s+1) disks, and nothing acknowledged is lost | One copy too few | 164 |
| | | The log is not synced | 19 |
| | | An old disk is trusted | 6 |
| No partial packet is used | The reference again, with boxes whose streams differ | Digests are not checked | 36 |
| s faults are not waited for | A commit within 60 s while they stay down | s+1 voters | 68 |
| | | A failed task's work is not moved | 29 |
| One result for an ID | All clients see one query and one output | A committed job runs again | 205 |
| | | Two racing queries share an ID | 93 |
| No stale answer | A counter in the log never reads lower than was committed | Reads skip the quorum | 32 |

The counts are of 0.4.0 or earlier.

10,000 seeds are about 56 simulated hours, 44,000 committed jobs and 40 runs of 400 boxes. They take 7 minutes on 10 threads
of a busy AMD EPYC.

In service:

| Promise | Planted bugs (`service-*` and `standing-*`) |
|---|---|
| Final | `flawed-is-final`, `receipt-not-needed`, `named-file-not-awaited`, `unnamed-file-passes`, `silent-box-not-counted`, `push-stands-in`, `receipt-excused`, `withdrawn-returns`, `sourceless-is-final`, `later-rows-miscounted`, `strays-not-counted` |
| CountsOnce | `both-routes-count` |
| Durable | `output-not-confirmed`, `removed-unlisted`, `strays-not-synced`, `listed-is-stored`, `expired-part-not-listed`, `history-cut-short` |
| Retention | `own-clock-expires`, `no-tombstone` |
| KeepsQuery | `todays-lookup` |
| RightBytes | `withdrawn-file-stays`, `repaired-file-counts-twice`, `lookup-not-in-fingerprint`, `plan-not-in-fingerprint`, `share-updated-twice`, `stale-share-kept`, `lost-task-followed`, `silence-is-proof`, `unheard-file-skipped`, `touched-slot-not-reduced`, `error-is-empty`, `kept-rows-unchecked` |
| Progress | `claimed-file-starves` |
