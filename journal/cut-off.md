# One cut-off, by what is overdue

**Chosen:** each box's link notes which of its real messages to other segments are overdue. When work is late, the leader asks all boxes, and names the fewest segments that explain it.
[The rules](../docs/internals/load.md#the-cut-off) replace the [soundings](poor-segments.md).

## The problem

On 2,000 boxes, soundings blamed a changing set of sound segments, and each change cancelled the window's job. A timed sample cannot tell a full segment from a lossy one, and it adds load to a grid that is already late.
In a simulated window of 80 x 25 boxes, the echoes were 120,000 calls, and 37 of the 232 MB of control traffic after the close. That is a metastable failure: the answer to the trouble keeps it up.

## Options

| Option | Why not, or why |
|---|---|
| Cells say which layers they lack | Not built. It sees only the exchange of a standing job, and not a whole job, a later stage, an output or a manifest that is stuck. And before the cut-off it would blame a busy segment |
| The time that each call takes | Not built. It includes the handler, so a cell that waits for a lossy one looks as late |
| Polls that stay unanswered, and at the cut-off also messages that take seconds | Chosen. The link answers a poll without a slot, so only lost frames cause the first. The second covers a segment that is merely thin |

Up to s faults must never leave out a listed file. So a segment is named only if over s of its waits have no box in common, which is a matching in the graph of waits. One faulty box explains at most one of those.

## What the storm simulation found

| Version | Seeds | Failed |
|---|---|---|
| Soundings | 60 | 0 |
| Real traffic alone | the same 60, and 140 more | 0, and 5 |
| With the first four changes below | those 5, and 150 more | 0, and 3 |

With all changes, and rounds that keep layers, none of 60 further seeds failed.

- **Wrong guess: a job has enough traffic to judge by.** On one bad route it can hang on a single pair of boxes, which proves nothing. So a box also says which segments seem down to it, and the boxes of a doubted route make three empty calls each.
- **Behind a thin uplink most boxes seem down,** and nobody waits for those. They now count against their segment if most of the living are late.
- **A leader behind a thin uplink named three sound segments.** If only its own segment waits for most others, it now names none.
- **A window with files left out waited 160 s for its last receipt to count.** It now runs once all else is in.
- **A sound segment that was blamed once before the cut-off stayed blamed.** The set is now held only from the cut-off.
- **A box that comes and goes was down whenever it was asked.** It now counts as silent.

The third of those three failures had no leader for 7 s. The changes were not measured one by one.

A segment of s boxes or fewer cannot have so many, so there each box needs its own. Service seed 772 showed the gap in that: a faulty box elsewhere supplied the wait of a sound one, and two faults left out a file.
A wait for a box that is silent, or was just down, now counts only against that box.

The price of the proof is that a bad uplink is found later if its segment has only s + 1 boxes or fewer, since each must show it.

## Islands

An island's coordinator asks too, and has its boxes pass over a poor segment. We expected that to mend two known issues, and it mended neither.

| Trouble | Cause | Change |
|---|---|---|
| An island with a lossy segment took over 15 s for live figures | Its first box was behind that uplink, and took 20 s to learn that the log was lost. All others waited for it | The first box of a second segment asks too. It now takes 2.3 to 4.4 s |
| Behind an uplink that loses 88 to 92%, live figures lacked a stream's rows | The leader had its verdict, but told one box each second, and in 43 s none heard | It tells all, and one heard within a second. The verdict itself still took 36 s |

## Backlogs

`xorcast-sim main-job --segments 3 --boxes 8 --files 8 --file-gap 3 --cores 0.03`, one seed, before the rounds kept layers and with no priorities on the air:

| Revisions | Jobs | Close to the final result, s |
|---|---|---|
| Every few seconds | 12 | 93.5 |
| Wait while the files that are owed keep coming | 2 | 74.8 |

The last file was listed at 72 s, so the rest is the processors. Waiting while the window gains any rows was not built: a trickle of late rows would hold it up for ever.

## A quick job beside a long one

| Option | |
|---|---|
| Let a job pass if its last run was quick | Not built. It knows nothing of a first run or an analyst's query |
| Let each small job try for 2 s | Chosen. It needs no estimate. A slow one costs the job in front those 2 s of sharing |

## Hedges

A cell's race and each task's pulls had budgets of their own, so they added up when several ran at once. One budget on each box now covers both. It was not timed by itself.
A stage's tasks and the vault's fetches keep their own rules.

## Sound segments lose polls too

On [2,000 real boxes](large-grid.md) the rule above blamed sound segments 89 times. Its premise was wrong: a segment has one queue, which drops polls with the rest, and machines stall.
The simulator had the same queue, but no stalls of a whole segment. `--hiccups` adds them, and tunnels that choke.

| Option | Why not, or why |
|---|---|
| A longer silence before a poll counts | Not built. Any limit is a guess at the longest stall, and it slows every true verdict |
| A shorter memory of waits | Not built. A box behind a bad uplink answers only now and then, so small segments would never be proven |
| Remembered waits only make a suspect, and a trial at one moment proves it | Chosen. It also keeps faults that follow each other from adding up. Calls to neighbours tell a full segment from a bad uplink |
| Patience that grows with false alarms elsewhere | Chosen too. A storm's damage stays put, and an overload's wanders |

`xorcast-sim main-job --segments 12 --files 10 --hiccups 10 --cores 0.1 --faults 3% --threads 3`, one seed. The second run also has rounds that outlast their orders, and the changes were not measured apart.

| | Changes of the poor set | Rounds ended | Jobs | Reduced again, MB | Final result, s |
|---|---|---|---|---|---|
| Before | 9 | 4 | 2 | 168 | 10.5 |
| After | 0 | 0 | 1 | 6 | 7.2 |

With `--segments 6 --boxes 8 --files 5 --file-gap 6 --hiccups 5 --cores 0.1`, two seeds of three had no verdict either way. The third went from 15 changes, 3 jobs and 44 s to 2 changes, 1 job and 6 s.
So hiccups that follow each other closely can still have a sound segment called poor for 8 s. Before the cut-off that ends no job.

The keepers were also asked about every object of the window after each round that was ended. By calculation that is 12 MB through the leader's segment on the large grid. Each is now asked about one.

Storm seed 5500015 missed a deadline. Its job left out four files of a lossy segment, and then waited for that segment's manifest, which it needed to name the others. The rule took the manifest for left out too.
Such a job now makes way for one without the whole segment.

## Acquittal

Two stalls that meet two questions look just like a bad uplink, and only the time afterwards tells them apart. So a poor segment that passes two trials in a row is now acquitted. In the test it was poor for 8.1 s after its last stall, and is for under 3. One that loses half stays poor.
A shorter memory for all was not built, since a lossy segment is proven only now and then. A thin uplink passes while it carries nothing, so each acquittal doubles the trials that the next one takes.

## Tests that failed again

With all later changes merged, two tests that had passed failed again, and are now known issues. A stream's rows are missing from live figures at losses of 85 and 92%. The small grid with hiccups takes 27 s, for a limit of 20. Neither was traced.

## A segment judges its own uplink

The stream's missing rows had two causes. Whether a loss passed was chance, and any change of timing moved it.

| Cause | Change |
|---|---|
| The reader's question and the leader's verdict both had to cross the bad uplink, and a call to the leader was not given up when the verdict came | A box that has readers, and whose polls go unanswered, pings three far boxes and three neighbours each second. After four failures in a row it sets its segment apart. At 90% that took 6 s |
| A segment that is set apart still has a leader. So it waited for the log's placement before it stored rows for its island, and could put their shards across the uplink | It goes by what it knows, as an island does, and counts the far boxes as late |

The test now has twelve losses from 0 to 100%. A segment that is wholly cut off judges nothing, since it would stay apart for 30 s after its return.

## Live figures after a storm

The extra pings made `--backlog` miss its limit of 15 s for live figures, which had been kept narrowly. The open window's round shared the air with a revision of the last window, and with live results of three closed ones that a reader had asked for in the storm.
Each of those moved the returning segments' backlog.

| Work that is over 30 s or half a deadline behind its close | Live figures after the return, s, for seeds 0 to 5 |
|---|---|
| As urgent as rounds, before that day's other changes | 12.2, 11.9, 6.5, 8.9, 12.4, 2.5 |
| Its revisions go in the background | Over 15, 11.5, 14.1, 11.7, 6.9, 2.4 |
| Its live results too. Chosen | 1.6, 6.7, 7.9, 2.0, 1.4, 5.5 |

The storm's windows were final after 22 to 27 s, as before. The second change was not timed by itself.
