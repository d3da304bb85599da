# A day on the grid

**Chosen:** one timetable of faults from a seed, collectors that hand each file over exactly once, and a power cut that
loses unsynced writes. [The manual](../docs/internals/soak.md) says how to run it.

## The problem

The first soak run had 15 boxes, and its power cut was a `kill -9`, which leaves the page cache and so tests no fsync. Its
events took the place of faulty boxes. All its windows had the same rows, so a result could have been another window's.
Its log was still growing at the end.

## What it found

This section is about 400 boxes on one shared machine of 32 cores, with windows of 5 s.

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

**Expiry did not wait for a segment.** A later day was starved by other work on its machine, and fell minutes behind. Expiry
was held, as it should be, but only for a window whose job could start at once. When a segment was cut off none could, and 29
windows lost their input without a final result. All 222 results of that day were right. Expiry now also waits for a window that
needs a segment back (bba6aba). The next try was given up after a minute, and the one after it, on tmpfs and with about 8 of the 32
cores, fell further behind still: 54 late windows, and first results after up to 84 s. All its 229 results were right and all 96 windows
became final, the last after 527 s. It failed the check of levels, rightly, because the held input piled up. On both days many first results
lacked most boxes, and said so: the grace ends after 3 s, however few have delivered.

**A quick restart cost 2 s.** Two windows were late in the rolling restart, with 2 to 2.6 s of reduce, which was put down to
lagging tasks. But a box that is back within half a second is never found down, and in a small job its task has no peers to be late
by. So only the probe after 2 s found the task gone. The simulator gave the same 2.1 s. The coordinator now asks as soon as a box's
incarnation changes (abd6ee5). A wave whose lead restarts in the moment before it starts the wave still costs 1 s, which was 5 of
252 simulated restarts.

**A box could not start on a full disk.** The full disk had been a limit on the size of files, under which a folder can still be
made. A box removed two folders at its start and made them again. On a real ext4 that worked while the box could use root's
reserve, and failed once the reserve was full and not its own. The folders are now emptied (fa9dea8). `full_disk.py` keeps that
case, and the soak fills a tmpfs.

**The collectors could tear a file.** After a power cut they handed over every draft that they found, even those of the next
window that the cut had torn. This was found by reading, and would have looked like the grid's fault.

## What grows

Resident memory says little: about 90 MB of it is the program's own pages, and the allocator keeps what was freed. So a box now
reports what it has allocated. That still rose by 0.25 MB in 90 s on boxes that do not vote. Heaptrack, on four boxes of a hundred,
showed no such rise. It was glibc's cache for each thread, which counts as allocated, and the soak now turns it off.

What heaptrack did show, and what a run of 8 boxes through 1,400 windows of 1 s measured:

| What | Size | Bound |
|---|---|---|
| A result's job, on a voter | 0.7 kB of snapshot with one cell, 1 kB with four | Kept for ever. Under 300 bytes once it is not among the latest 1,000 |
| Its line of the audit trail, and its two remembered proposals | About 1 kB of memory | 20,000 lines and 4,096 proposals |
| The entries behind the snapshot | A sawtooth | 4,000 entries, and more while they are under half the snapshot's size |
| The entry for a result's copy, on a box that keeps one | About 0.25 kB | Kept for ever |
| Counts by key of the results that a box was asked about | 37 kB each, on 100 boxes | 12 |
| Replies that their callers may ask for again | Up to 0.6 MB | They expire |

In all, a voter's allocated memory rose by 2.3 kB a result and its snapshot by 0.7 kB, and open files and disk not at all. 0.2.0
kept the latest 1,000 jobs unpacked, and on 8 boxes its voters' resident heap grew by 9 kB a job, against 4.4 kB now. Keeping fewer would have broken
what the API promises, so a job is now packed when it ends, with its statistics compressed behind it (0acbf54).

The check had compared only the fullest box's peak, within 25%. A peak is set by passing work, and would let a megabyte a day
through. It now also compares each box's lowest reading in the two spans, and allows only the records and a small slack. The slack
for a voter's memory, one step of compaction, was added after a run of 96 boxes exceeded the rest by 0.2 MB.

## Two days that failed on their levels

**Voters, on four machines.** A day at f4fe614 ran on four machines of 8 cores, whose power was really cut. All 264 results were
right and all 96 windows became final. First results took 3.6 s at the median and 11.7 s at worst. Five were late: 29 and 30 by the
power cut, 36 when the log did not answer, and 91 and 96 by stragglers. But a voter's allocated memory rose by 1.04 MB where 0.84 was
allowed, and its snapshot by 0.28 against 0.26. The snapshot held 10,000 condemned IDs. A restarted box had forgotten which packs the
log had once listed, and so had each expired one condemned. It now keeps that list on disk (c2037a4). On the next day, on one machine and
with more results, the two figures were 0.39 and 0.23 MB, against allowances of 0.94 and 0.36.

**Other boxes.** That next day failed too. Its 380 results were right, but the allocated floor of boxes that do not vote rose by
0.21 MB, where 0.1 is allowed. In a run with the dozen faults and no events it rose by 0.03. So it looked like refilling after the
power cut, and not a leak. Heaptrack on five boxes gave this rise from their second minute to their fourth:

| What | kB, median | Bound |
|---|---|---|
| A session for each peer that has spoken | 129 | 1.1 kB for each of 399 peers |
| A map that fills with the retention, probably the index of packs | 35 | The retention |
| The emulated driver's read buffer | 34 | 64 kB |
| Calls that must not run again, by peer | 33 | The peers, and four earlier runs of each |
| Kept replies | 14 | They expire |

Judging a later span would probably have passed, but would have changed the test to suit the product. Half of a session was the cipher
library's key type, which has room for AES and held 32 bytes. The other half was a bitmap of 4,096 counters, of which a far peer
uses a few. The key is now kept as bytes, and the bitmap without its empty words (207e769). The same day then passed with a rise of
0.08 MB, which is not a wide margin, and again at 7cfdc30 with 0.06.

The price is that the library's key is built again for every frame. In a loop by itself, sealing 1,400 bytes went from 1,085 to 1,130 ns,
and 40 bytes from 295 to 330. That is under 1% of the main job's CPU (calculated). In turn on the quarter grid, that job took 0.22, 0.21 and
0.22 µs a row before, and 0.24, 0.22 and 0.22 after, which is too few runs to tell from noise.

**The disk's level was too kind.** It left out kept results at their uncompressed size, though they are stored compressed. So it fell
as results were kept, and could have hidden growth. It now leaves out what their packs really take, and the days since c2037a4 were judged so.

## The day that passed for 0.3.0

The [full grid's day](../docs/internals/soak.md) ran at commit 7cfdc30, on one machine of 32 AMD EPYC cores, and passed. A window had 0.5 million rows, so the times show
the fixed costs, and are not those of 120 GB. Twelve boxes were faulty at the median close, through 592 faults of 5 to 15 s. The rolling
restart took the 382 boxes that were not faulty at their turn. All 346 results were right, and all 96 windows ended final, with every file.

| From a window's close | Median | Worst |
|---|---|---|
| To its first result | 2.8 s | 6.0 s |
| To its final result, which waits for the faulty boxes' files | 16.3 s | 46.7 s |

Two first results came later than the next close, both after a power cut: window 29 after 5.9 s, and 35 after 6.0 s.
A first result lacked about 9 boxes, and said so. It lacked 252 after the first power cut, and up to 108 in the partition.

| Level | The fullest box's peak, windows 49 to 67 | 77 to 95 | Rise of the median floor: voters, others |
|---|---|---|---|
| Resident memory, MB | 153 | 153 | |
| Of it heap, MB | 49 | 49 | |
| Allocated memory, MB | 21 | 21 | 0.19, 0.06 |
| Open files | 25 | 26 | 0, 0 |
| Log and snapshot, MB | 3.6 | 4.0 | Snapshot 0.18 |
| Disk without kept results, MB | 1.6 | 1.4 | 0.01, 0.00 |

What rises is [the records of results](#what-grows), and bounded tables that refill after the power cuts. The mean
box's resident heap, which includes what the allocator keeps for later, went from 12 to 14 MB over the afternoon and had not stopped.

## Days with standing schedules

These ran on virtual machines of 8 cores, each with 100 boxes. Windows took 12 s and had three files a box, so that rounds ran. The retention was 20 windows, frames were lost at 1%, and all
five events fell. The power cut killed every box, but kept unsynced writes.

**The first failed** (400 boxes, d62d627). All 517 results were right, but five minutes after the day's end 33 of its 96 windows had no final result. With a dozen boxes always away, a window is often
two windows old when its last box delivers. Its final result then counted as a rerun, and waited for the reruns' tenth of the time. Expiry rightly waited too, so a voter's allocated floor rose by 10 MB
over the afternoon, and every disk by 0.55 MB. A window's first final result no longer waits for the share (4899536). With real windows it would have taken a long outage to meet this.

The report had a fault of its own. Every box now has a witness file in the log's folder, so all counted as voters, and the median voter was a box that does not vote. It hid the 10 MB. A voter is now
a box with a snapshot.

**The second just failed** (100 boxes and 8 faulty, 4899536). All 481 results were right, and all 96 windows became final, the slowest after 52 s. But the allocated floor rose by 0.13 MB where 0.1 is allowed, and on
voters by 1.10 against 1.02. Sampled heap profiles of 16 boxes, and reading, found two tables that had a bound but filled for too long:

| What | Bound | Change |
|---|---|---|
| The verdicts of scheduled submissions held the whole job: about 2.5 kB a result on a voter, and in each snapshot | 4,096 proposals | The job is looked up again, as for other submissions |
| The cache of packs' indexes kept outputs that were read once, and the places of packs that were gone | 12 MB | Each sweep empties it |

**The third failed on one level** (400 boxes, afb6d6c, which differs from 86ff7cb only by a file that was split). All 412 results were right, and all 96 windows became final. One of its four
machines was overloaded, and its collectors ran 21 s behind at the median. So most first results lacked about 70 boxes, and said so, and the times mean little: 3.6 s to the first result at the median, and 70 s to the final one.

| Level | The fullest box's peak, windows 49 to 67 | 77 to 95 | Rise of the median floor: voters, others |
|---|---|---|---|
| Resident memory, MB | 167 | 175 | |
| Of it heap, MB | 70 | 73 | |
| Allocated memory, MB | 44 | 46 | 0.45, **0.30** where 0.1 is allowed |
| Open files | 34 | 35 | 0, 0 |
| Log and snapshot, MB | 11.7 | 11.8 | Snapshot 0.00 |
| Disk without kept results, MB | 0.9 | 1.0 | 0.01, 0.01 |

The median box that does not vote went from 3.9 to 4.4 MB allocated over the afternoon, and the cause was not found. Copies in memory are new since the second day, and on the first day that floor did not rise. One voter's floor rose
by 6 MB. The report does not say whether it led, so the leader's level is shown only by the peaks.

Window 31 missed its turn as a recent window after the power cut, and had its first result only after 233 s. An old window's first result waits for other windows' first final ones, and does not start near a close, which
leaves it little room between windows of 12 s. Letting it go before them was not tried.

## What heap profiles showed

Sampled profiles of a day on 2 x 6 boxes named two causes on boxes that do not vote. Both had a bound, and took longer than the day to reach it.

| What | Rise in 130 s, kB | Change |
|---|---|---|
| A zstd context of 94 kB for each thread, made when it first met a compressed message | 56, to 575 | The process keeps one. A thread that finds it lent makes another |
| Live notes, which lasted 600 s though their input expired after 100 | 53, and more with 25 boxes a segment | They go once the briefing says that their window has expired |
| Their journal, in files of 1,800 s | On disk | A file has the notes that lapse within 10 s, and goes with the last |

To cap a note's life at the retention would have been simpler. But nothing expires on an island, which promises ten minutes.

**No day has passed yet.** Both ran on 2 x 25 boxes, with 96 windows of 5 s, a retention of 20 and two boxes faulty, on a machine at a load of 100 to 270.

| Rise of the median floor where a box does not vote, MB | Allocated | Disk |
|---|---|---|
| Allowed | 0.1 | 0.1 |
| Before | 0.97 | 0.15 |
| After, in a lightly optimised build | 0.73 | 0.085 |

In the second, the median box stayed between 5.5 and 6.0 MB from window 21 to 53, and ended that span lower than it began. Then the load doubled, final results fell up to 177 s behind, and their input was rightly held.
All 96 windows became final and were right. Eight other results expired before their check, and no voter could be judged.

A profile of a third day, as starved, showed the held input's notes and packs. Its largest rise was 150 kB of results that had been read from volumes, probably in their cache of 24 MiB. That may fail a quiet day too.

## Tried and dropped

- **Auditing only the box that came back.** Each restart makes all 25 keepers of its objects read their packs' headers. Asking
  only that box would save 24 of 25 reads. But those audits are also how rot on its neighbours is mended sooner than every
  six hours, which a test showed, and the day gave no sign that they cost anything. It was never committed.
- **Keeping packs open during a map.** Reading a chunk of 10 kB takes 14 to 15 µs of CPU in a small C program, of which
  opening and closing is 3 to 4. Fresh pages for the buffer cost twice that. It was not worth hundreds of open files. [Sorting](sorting.md) came back to it.

## How much growth the run allows

| Level | The fullest box's peak may rise by | The median box's lowest reading may rise by |
|---|---|---|
| Resident memory, and the heap in it | 25% | |
| Allocated memory | | 0.1 MB. On a voter, 0.6 MB and the records |
| Open files | 25% | 0 |
| Log and snapshot | 25% or the records, whichever is more | |
| Snapshot | | 0.02 MB and the records |
| Disk without kept results | 25% | 0.1 MB |

The records are what a voter keeps of each new result, and count as 3 kB. The boxes run without glibc's thread cache, which
would count as allocated.
