# An all-clear is stated and checked, and never inferred

## The problem

0.8.0 [worked out from each query's plan](all-clear.md) what its answer rests on. Independent testers (models) then showed 30 bugs in it: false all-clears, warnings that stayed for no reason of their own, and two queries whose analysis stopped or filled the leader.
Every patch had added a case to the analysis, and the next shape of SQL got past it.

## What was chosen

One pure function, `judge` in `warn/src/clearing.rs`, goes by the schedules' options and by counts in their results. The leader and an island only draft its input, from the log and from the briefing.
What no count can show rests on the author's word, `--handles-gaps`. The analysis of plans, the census of the weather and the roster of stations are deleted.
A naive twin follows the manual for one key and one path at a time, over raw rows. The two agree on seeded histories of chains with up to four schedules.

## Where the first draft of the rule failed

These were worked out on paper, against the testers' scripts.

| The draft said | What was wrong | The rule now |
|---|---|---|
| A provisional result is excused the most that the key lacked in the eight windows before | With 3% of 100 readings dropped at random, about one window in 14 lacks more than all eight before it. A dozen boxes are always dead, so that share of all keys would always be unknown | It applies only while a lacking box may be late: it has delivered something in this window or the last. Windows that lacked more than `--max-missing` excuse nothing |
| A lookup table with one row for the key needs no word | Lookup tables have no key, and counting rows fails just when it matters: a table of hourly ratings that has lost all hours but one has one row | Every lookup table needs the word |
| A short key is held while a source that is back delivers, for at most `--stale-after` | A rebooted collector mostly has nothing to deliver, and would hold its keys for all of a long `--stale-after` | Two windows, and longer only once some of the outage has come |
| No newest result may be void | One withdrawn file makes every forecast void for four weeks | A result is void by its own input, or by an earlier result that it read as final. One that it read as provisional is short |
| A count answers for all below it | The count of a roll-up may be of rows, and not of readings | An input that is not counted itself needs the word |

## Options that were set aside

| Option | Why not |
|---|---|
| Time a backlog by the judge's clock | Each new leader would begin again, and hold every key that was ever short. The order of a schedule's jobs in the log says when a box came back |
| Store with each warning the segments that raised it | The board has little room, and the grid never sees what an island raised. It was [done after all](bugs/side-that-recovers-first-clears.md), since a new judge held every such key until the cut ended |
| Take an unanswered lookback as strict, and only say so | New SQL drops the word, so an edit would quietly hold keys for weeks. `schedule set` asks, and `''` is an answer |
| Let the word excuse a result that is out of reach | A forecast once fell from 435 to 121 kW that way |

## The shipped chain

It counts meters and not readings, since it adds up one mean for each meter. Dropped readings then lower no count. A meter needs half of its readings, or a collector that is late after one minute would pass for whole.
The list gives each meter's peak, and a feeder is safe only with its silent meters at those. The largest meter that is heard was weighed as the allowance, and fails when the silent one is the large one.

## What it costs

Every alert needs `--when` and `--expected`, and nearly all need the word. An untrue word can give a false all-clear, where 0.8.0 caught some of those cases.
While a segment is cut off, a key that lacks anything is unknown on both sides.
