# A day on the grid

**Chosen:** one timetable of faults from a seed, collectors that hand each file over exactly once, and a power cut that
loses unsynced writes. The current figures are in [the manual](../docs/operations.md#the-soak-run).

## The problem

The first soak run had 15 boxes, and its power cut was a `kill -9`, which leaves the page cache and so tests no fsync. Its
events took the place of faulty boxes. All its windows had the same rows, so a result could have been another window's.
Its log was still growing at the end.

## What it found

All of this is 400 boxes on one shared machine of 32 cores, with windows of 5 s.

**Some windows never got a final result.** A window runs again as its late boxes deliver, three or four jobs in all, and
the backlog went strictly newest first. During the rolling restart those jobs filled all the time between closes. So
provisional reruns of newer windows always went ahead of an older window's final one. After 100 s its input expired,
because expiry waited for the backlog only just after an election. At least three windows of the first day ended so.

| Option | Verdict |
|---|---|
| Oldest first | Not built. After an outage the forecaster needs the newest window |
| No provisional reruns | Not built. With a dozen boxes always away, they are what the forecaster reads |
| The newest window, then first and final results, then other reruns | Chosen |
| Hold expiry while an overdue window is owed a result, for an hour at most | Chosen too: a grid can be too busy for any order |

On the next day all 96 windows became final, the slowest 42 s after its close. Real windows leave 180 times as much room, so
it would take many schedules to meet this.

**A stalled disk stalls the leader.** In the second half of that first day, the one file system under all boxes stopped
for 6 to 10 s at a time, and the collectors with it. The machine was short of memory, partly from other work, but the cause
was not proved. The lead changed hands over a dozen times, and first results came up to four minutes late and lacked most boxes, as
they said. The backlog was being worked off when the run was stopped at its time limit, so it counts as failed. The likely
reason that heartbeats stop is that a box writes its text log and scans its spool on the threads that also run Raft. On a
real grid that is one paused box, so it was left.

## What looked like a leak

The mean box's resident memory rose from 103 to 110 MiB over 60 windows, and the fullest log from 3.8 to 4.7 MB. About 90 MiB
of that memory is the program's own pages, which come and go with the page cache, so the report now shows the heap apart.
Voters keep the statistics of the latest 1,000 jobs, and a day has only about 330. So 8 boxes were given 3,500 small jobs:

| Jobs | 250 | 1,000 | 2,000 | 2,750 | 3,500 |
|---|---|---|---|---|---|
| The largest heap, MiB | 13.0 | 19.6 | 28.4 | 28.4 | 28.7 |
| The heap of a box that does not vote | 8.7 | 10.1 | 11.1 | 11.1 | 11.2 |
| A voter's log and snapshot, MB | 0.5 | 3.5 | 3.8 | 5.1 | 4.9 |

The log is a sawtooth from there on. What remains is the record of each kept result.

On the last day the mean heap still rose, from 9.5 to 13.3 MiB between windows 41 and 95. But the median went only from 8.5
to 10.2, and most of that by window 65. The rest is boxes that step up once by about 6 MiB and stay there, probably when they serve
one of the checks' exports.

## Tried and dropped

- **Auditing only the box that came back.** Each restart makes all 25 keepers of its objects read their packs' headers. Asking
  only that box would save 24 of 25 reads. But those audits are also how rot on its neighbours is mended sooner than every
  six hours, which a test showed, and the day gave no sign that they cost anything. It was never committed.
- **Keeping packs open during a map.** Reading a chunk of 10 kB takes 14 to 15 µs of CPU in a small C program, of which
  opening and closing is 3 to 4. Fresh pages for the buffer cost twice that. It was not worth hundreds of open files.
