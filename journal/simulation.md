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
