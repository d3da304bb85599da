# Which job runs, and when

## The problem

In 0.3.0 the two urgent jobs that were submitted last had the grid, and schedules were submitted in order of name. Beside two
slow schedules whose names sorted after `load`, the load forecast starved.

The measurement: four boxes of one thread, pinned to four cores. `load` counts 240,000 rows in windows of 10 s, and its files
and receipts arrive at the close. One other schedule reads the same table and has a slow map, of over 5 s. Another has windows
of 7 s and a slow reduce, of over 2 s. Together they want more than the cores have. Every final result of `load` was checked.

| Seconds from close to commit | Windows | Median | Worst |
|---|---|---|---|
| 0.3.0, alone | 8 | 0.28 | 0.38 |
| 0.3.0, beside the two | 8 | 7.6 | 11.8, and one had not committed 4 s after the last close |
| With priorities, alone | 8 | 0.31 | 0.52 |
| With priorities, beside the two | 8 | 0.30 | 2.13 |
| The same again | 16 | 0.27 | 1.50, then 0.84 and 0.33 |

All 58 windows of the slow schedules committed, the last 26 s after the last close.

The machine had a load of 50 to 170 from other work, so the boxes ran at raised priority, but they shared its disk. Three
of the 24 windows were more than 0.3 s slower than alone. For two I have timelines. Their jobs took 0.2 s, as always, and the
time went before the submission: in one a single log write took 0.15 s. I put that down to the disk, but have not proved it.

The other showed a fault of the design. Lower jobs were held for a fifteenth of a window at most, 0.67 s here, and resumed while
the last files were still being stored. The hold now lasts until the window has its job, up to half a window. After that change I measured again, but
the load was 490 to 950. Alone, 12 windows took 0.33 s at the median and 3.3 s at worst. Beside the two, they took 1.1 s and 2.2 s. The
jobs themselves took 0.1 to 0.4 s, and the rest went before the submission. So the bound of 0.3 s is shown for the median of the
first runs and in simulated time, and the worst window needed a quiet machine.

The steps below were not measured one by one.

## The worst window, on a quiet machine

The same four boxes on four cores of an 8-core AMD EPYC virtual machine that ran nothing else, with 20 windows for each row. The two slow schedules
are as above, and their jobs took 1 to 19 s. The queries read 2.4 million rows of 70 bytes, and each was submitted again as soon as it ended.
Every result of `load` was final and had all its rows.

| Seconds from close to commit | Median | Worst |
|---|---|---|
| Alone | 0.068 | 0.126 |
| Beside the two schedules | 0.061 | 0.104 |
| Beside two queries that fill the air: a sort, and a count of distinct keys | 0.066 | 0.170 |
| Beside all four, and a query with a slow map | 0.072 | 0.125 |

The worst window is 0.10 s slower than the median alone, so the bound holds, and the outliers above were the shared machine's. The queries all
ended, in up to 59 s. This is one segment with a light first schedule: the full grid has not been measured in this way.

## Options

**Strict priority** is the obvious rule, and a schedule that is slower than its windows then starves all below it, and itself:
each new window's job goes before the last, which never ends. So there are two more rules. A schedule has at most four jobs,
and then no newcomer can push them aside. And the oldest job runs beside the one in front once it has waited a window, unless
that is the first schedule and keeps up. **Fair shares** by time slices would delay the first schedule by a slice at every close.

**Suspending is not enough.** A map cannot be interrupted, and a cancelled reduce stops only at its next batch, so on a box
of one thread the first schedule queued behind seconds of abandoned work.

| Way to free the thread | Why not, or why |
|---|---|
| Make maps check for cancellation | One batch of a slow expression is already too long, and the work is lost each time |
| Give the abandoned work's place to a spare thread | It needs no flag, but the work goes on at equal priority, and takes half the core. A thread cannot get its priority back without privileges |
| A second pool at niceness 19, for every job that some schedule outranks | Chosen. It takes an eighth of a core at most. It costs a flag in the stage, and a job that loses its first place starts again |

The pool also ended two ways to starve. A map that outlasts the gap between two closes now keeps its output, and a long task may
go on even on a box of one thread. The price is that task's working memory beside the first schedule's.

**Revisions.** Late rows must be in a result within 10 s, so revisions of the newest two windows go before lower schedules too. A
steady trickle would then hold the grid for ever. So each is followed by a rest as long as it took.

**Old windows.** Doubling the wait, as 0.3.0 did, is no bound once there are receipts. With 1% of rows spread over a day, every
receipt makes 96 windows final again, and "at once" would mean 960 s of reruns in every 900. They now share a tenth of the time.
It is worked out from the jobs' stamps in the log, so a new leader goes on where the old one stopped. The longest wait goes
first, because newest first never reached the old end of the day.

At first a rerun started only if there was room for as long as its window's last job had taken. A job that had sat through an outage then
looked dear, and waited for a quiet spell that other schedules' cheap reruns never left: one waited nine minutes on a grid that was mostly idle. So
nothing is estimated now. A token bucket lets any rerun start while it is in credit, and charges afterwards.

The share then held up [ordinary corrections on an idle grid](bugs/corrections-wait-on-idle-grid.md). A window's first eight final results are now outside it.

## The grace

A fixed 3 s is too short on a thin link, and is wasted on a box that is slow.

| Rule for waiting longer | Outcome |
|---|---|
| While the window gains files | A trickle of late rows beside one silent collector prolongs it for minutes |
| While any receipt names a file that has not come | Collectors whose timers are spread over a minute always have one on its way, and a lost file costs the whole limit |
| While files keep coming that were named when the grace ended, or more than s boxes owe such files | Chosen. In a model, 25 files at 0.6 s apart are all waited for, and two stuck boxes cost no more than the grace |

A provisional job is cancelled when its window becomes final, if more than half of it and more than a second lie ahead. Always
cancelling would put off the first result by a whole job when it was about to commit. Since 0.8.0 that is [only for revisions](lateness-makes-no-work.md).

## What a window keeps

A backfill is one log entry, with the windows. The scheduler works out the rest from the log. That leaves a race: a submission
that was worked out before the entry, and lands after it, would pass for the backfill with the old SQL. So a submission names
the position that it saw, and does nothing if a schedule has changed since. That also stops a job from outliving `schedule remove`.

I had not expected that receipts would take away the missing shares. A share was unknown if a missing box had been missing from
the earlier results too, and on a grid without receipts every box is always missing. Now only a box that is known to lack rows counts.

## Waiting for a result

The leader answers a waiting request when a job ends. With outputs of 36,000 rows and 3.2 MB, on 16 boxes of a loaded machine:

| From the commit's stamp, which is before its log write | Milliseconds, 10 windows |
|---|---|
| To the answer, without shares | 8 to 39 |
| With shares by key, the earlier outputs having been fetched during the wait | 39 to 132 |
| To the last byte of `/v1/result/output` | 30 to 121 |

A box that had fetched nothing took 140 and 240 ms for the shares. So a final result that was waited for comes without them.
A provisional one keeps them, since it is dangerous to read without.

## How a suspended job still ends

- A box keeps what a suspended job has mapped, if that takes at most an eighth of its memory for rows (24 MiB by default).
  Otherwise it maps again, once, and keeps the output on disk from then on.
- A suspension ends the transfers that are under way. A job that has lost more tasks than it finished begins again with small
  waves, which then grow. After four tries in a row that gave nothing, it goes on through suspensions until it has finished as many
  tasks as it has under way. For that time it shares the air with the schedule in front.
- A single task, such as a sort of one huge key, may take longer than the time between two closes. Each box lets one such
  task go on in the background, with working memory of its own.

A change of leader restarts a suspended job's earlier stages. A running job starts again when its schedule stops being the
first.
