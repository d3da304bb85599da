# Warnings are levels, and a sender reads before it writes

## The problem

An independent tester (a model) set the grid up as a utility's forecaster would. The only way out for a warning was `schedule follow --webhook`, which copies results.
96 late rows gave 20 posts of old warnings, out of order. Nothing said that a warning had ended, a feeder without readings looked healthy, and the follower was one more process that could die.

## What was chosen

Each key of an alert is firing or clear *as of a version*: the window and revision of a result. Everywhere, only a greater version overrules a word.

1. A result's rows raise warnings at once. The results that it pinned are read afterwards, and only they can clear one.
2. The leader writes each change of the firing set to the log, and only then sends it. It is one setting, so the log has no new rule.
3. A sender reads what the receiver holds, and writes what is newer. It keeps no queue.

## Options that were set aside

These were weighed on paper, or against the model in `crates/warn/tests/levels`. None was measured on a grid.

| Option | Why not |
|---|---|
| Send events, from a cursor in the log | An island has no cursor, and a receiver that was down gets a history where it needs the present |
| No memory at all: what fires is a function of the newest result | A key that is unknown must keep its warning. A new leader would have to read back to the last result that knew it, which may be weeks |
| Send blindly, again and again, as Prometheus does | It was the first plan. The grid holds a warning for a feeder that an island has cleared, so the two would take turns for ever. And a leader cannot clear what an island raised, short of sending an all-clear for each of 12,000 feeders |
| A short `endsAt` | An outage of the grid would then clear every warning |
| Spread the firing set by gossip, in place of the log | It is a second way to reach every box, and fences no deposed leader |
| Judge the open window's live figures too | A sum over half a window reads low, and a ratio may read high. Warnings would come and go as it fills |
| Clear by the result's overall missing share, if no schedule counts by key | One feeder's new meters would hide another's silence. `schedule set` asks for the count instead |

## Neither receiver has compare-and-set

A leader may be paused between its read and its write.

- **Alertmanager** takes the last word for a set of labels. So the result that raised a warning is a label, and a late all-clear can end only the warning that the log has already ended.
  It also forgets what has ended. A sender therefore remembers what it saw there. [During a cut](bugs/late-farewell-ends-a-warning.md) it leaves a warning that has gone to the other side, unless Alertmanager has restarted.
- **A broker** ends a connection when another comes with its client ID. All boxes use one ID and connect anew for each visit, which makes a visit atomic for nothing.

## Wrong guesses

- The first plan ended a warning with the box's own time as `endsAt`. As far as we know Alertmanager's merge, an end that lies in its future loses to the distant one. The sender takes the time from Alertmanager's `Date` header.
- A key's missing share seemed enough. But with a lookup table that is joined by time, a feeder whose count falls has no share. That is just what follows when an operator switches load off an overloaded feeder,
  and its warning would have stayed. No key can lack more than all keys lack together, so that bound stands in. It is wrong if new meters arrive in the very window in which as many fall silent. `--expected` tells the two apart.

## False all-clears that an independent tester (a model) found

| With default options | Cause | Now |
|---|---|---|
| A dead meter's feeder was cleared when any other feeder later got a meter | Where a key's share was null, its loss was bounded by the total's. New meters hide that | A null share clears nothing. With a lookup table and no `--expected`, any missing reading therefore holds warnings |
| A load that sums two tables was cleared when the uncounted one fell silent | A result that counts was excused from having all its input | Only if it reads one table, on an island too |
| One short window in a forecast's history cleared a warning, which then came back | The history was not checked | [One rule](all-clear.md) covers this and the next two |
| Withdrawn weather, or a rating that had gone, cleared a warning | A join dropped the row, and no row meant no overload | |
| With `--max-missing`, a late collector cleared and raised a warning in every window | The first result was within the tolerance, and its revision fired | |

## What an island has cleared

| It came back because | Now |
|---|---|
| The grid's forecast for a feeder that was cut off still fired, from history alone, with a newer version | A warning has a second version: the last result with readings of the key. Only that overrules an end |
| The island's backlog revised an older window | A warning that has gone from Alertmanager counts as ended by the newest closed window |
| A new leader could not tell a warning that had gone from one that was never sent | The log notes which life of which Alertmanager has had it. That costs one more entry when a warning is raised |

## A segment that was set apart heard nothing

An island once did not list a warning from just before its cut. The cause showed when a new test failed four times in four after another test's short cut: the island's briefing was 38 s older than the second cut.
The leader finds a segment poor after many short cuts. That segment then coordinated itself, and also asked itself for the briefing, for 30 s after the last such word. It now asks the leader whenever it knows of one, and fetches the history too.

## What is left

Since 0.9.0, [boards are kept and handed in](kept-boards.md), and [receivers are read in parts](read-back.md).

A leader could end every warning at a receiver whose alert it does not know. But two grids that share a receiver by mistake would then clear each other's, so one that no box hands in needs `warning dismiss`.

An Alertmanager that restarts during the cut forgets all, gets the grid's warning again, and the island clears it again.
