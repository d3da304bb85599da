# A result is compared with its input, and nothing marks it

## The problem

Release 0.5.0 knew that a result was out of date by marks and by places in the log. A withdrawal marked the jobs that were pinned after the file
was listed. A roll-up named the results that it read by their positions, and inherited their marks. A window ran again if its table, found by
name, had changed at a later position, and only if it was among the newest 1,000. Independent testers (models) broke each of these:

| What it relied on | What happened |
|---|---|
| A roll-up's positions name its results | After a forced recovery other jobs had those positions, and a withdrawal from another table voided the roll-ups |
| A job holds only files that were listed before it | A restored result was older than the second copy of its file, and stayed final when that was withdrawn |
| A name is a table | Old SQL ran on a table that was made again with another column, and gave an empty final result |
| Only the newest 1,000 windows change | An older correction never reached `results.NAME`, and `--from` was cut short without a word |
| Only windows with readings can run again | An `alter` was not checked against a roll-up's SQL, and emptied it |

A pin also walked every file of its windows on every voter, so a dashboard over one day deposed the leader.

## Options

| Option | Why not, or why |
|---|---|
| Mend each mark | Four of the five came with earlier fixes of that kind |
| Compare every result at each look of the scheduler | A year has 35,000 windows, and the scheduler looks up to 40 times a second |
| Let the leader keep a list of what changed | A new leader starts from nothing, and the feed of changes must be the same on all of them |
| **One function, and a set of the windows for which it need not be asked** | The set can only cost time if it is too small. A test compares it with plain lists of files |

## The rule

A pin holds each table's ID and the sum of its files' digests, and for a table of results the window and revision of each. None of these is a
position. `since_pin` compares them with what there is now, and goes down through the results that a roll-up read. That gives `outdated`,
`later_rows`, `withdrawn_input` and `revised_input`, and whether a result is served as final.

A result is named by its revision and not by the digest of its output. Two revisions may have the same bytes while only one is provisional, or
holds a withdrawn file, and the roll-up must follow that.

A window is *settled* when its result was found current and needs no other. Any command that touches its input takes it out of the set, with the
roll-ups above it. Settled windows join into runs, so a healthy schedule has one run however long it has lived. The scheduler, a pin of
`results.NAME` and `doctor` look only between the runs. One look checks at most 400 windows: the newest 200, and 200 more in their turn.

The entry that first makes a result outdated also writes that into the schedule's feed. Later files for the same window do not compare it again,
since a late file may reach 96 windows and their roll-ups. An operator's command always does.

## What was left as it was

A final result that only lacks later rows stays final, in `results.NAME` too, and a query gets a notice. Calling it provisional would refuse
every query over a day for good once one straggler had come for an expired window.

## A wrong guess

A change was first passed up to a roll-up only if the result below it changed its standing. Seed 89 of the test against plain lists showed the
hole: the roll-up may have read an earlier revision, which holds the withdrawn file while the present one is unaffected or already void. Now every
window that a change can reach is compared.

Running a window's SQL on the definition that it was first pinned with looked like the simplest way to keep its columns. But after
`ADD PRIMARY KEY` that would count copies which the input no longer doubts. So a rerun takes the present definition, and an `alter` notes which
SQL it was checked against. Any other SQL of an earlier job no longer runs.
