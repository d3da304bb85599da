# Missing readings

Readings that are still on a dead box cannot be counted, and a feeder that lacks them looks lightly loaded. With a dozen
boxes faulty at any time, nearly every window is first seen like that. Three things had to be decided: when a box may say
that it has delivered a window, how rows reach their windows, and how to tell a forecaster what is missing.

## How much of a feeder is missing

| Option | What it costs |
|---|---|
| A. Each box's share of each feeder in earlier windows, summed over the missing boxes | A table of box by feeder, kept at ingest or by a second job. The engine has to know the column |
| B. The feeder's count in this result, against its count in earlier results | Reading a few earlier outputs. The query needs a count column, and the schedule names it |
| C. One share for the whole result, from the input's rows | Nothing |

All three were computed with DuckDB on the metro workload: 4 x 25 boxes, 600 feeders, 2e7 rows. Minutes 0 to 6 stood for
the earlier window and 7 to 13 for the current one. In each of five trials, three boxes died at a random minute. The
error is against the true share of de-duplicated readings, in percentage points, over 3,000 feeder results.

| Option | Mean | 99th percentile | Worst |
|---|---|---|---|
| A | 1.50 | 10.91 | 26.38 |
| B | 0.08 | 0.35 | 0.53 |
| C | 2.05 | 9.45 | 23.48 |

A does little better than C, because it takes a box for wholly missing when it has delivered part of the window. B sees
that by itself, and also that a second box heard some of the meters. It adds no work before the commit. B was built,
with C beside it for queries that have no count. A was not built.

The trial flatters B: the synthetic meters report at a steady rate. Real counts that vary would show as small false
shares, since B compares with the highest earlier count. That errs on the safe side.

**A share of readings does not bound the error in load.** Of the 107 feeder results whose peak was over 10% low, every
one had a share above zero, but two had one under 1%. The worst lacked 0.9% of its readings and 12.6% of its peak. So no
threshold makes a share harmless, and the manual says so.

B has one trap. If a box has been dead for longer than the earlier windows reach, they lack it too, and the share reads
zero. So the last final result is always among them, and the shares are null when none of them had the box.

## When a box has delivered a window

These were weighed by argument, not measured.

| Rule | Why not |
|---|---|
| The spool is empty some time after the close | A dead collector looks like a finished one, and the result would be final |
| A file has landed since the close | A collector that is catching up lands minute 13 after the close, before minute 14 |
| A row of a later window has arrived | It comes a minute late, with the next file. One meter with a fast clock ends the window early |
| The collector always writes a marker | Right, but no existing collector does |

The rule in use is that a fair share of a file's rows reaches the window's last second. The marker is there too, for
slow meters and shared folders. When the rule is too cautious, the cost is a provisional result and then a final one.

A mark stands for every earlier window too, so one box with a clock years ahead could have marked all the future. That is why
marks go by the median of several clocks.

Rows from a wild clock are missing readings too. But among two million meters some clock is always wrong, and no window
would ever be final. They count against a window only above 1% of their file. That figure is a judgement.

## What a mark cannot show

At commit 2546dfb a mark covered every earlier window. A box that was re-imaged with files in its spool came back,
marked the current window, and so made the lost ones final. Only the runbook warned of it. The options were weighed by
argument, not measured, against five ways to lose readings before they are acknowledged.

| Catches | A. An ID for the spool's life | B. A, with the last mark beside it | C. Gaps between the readings |
|---|---|---|---|
| A wiped or new disk | Yes | Yes | Yes |
| An old disk restored | No | If it is older than the last mark | Yes |
| A file deleted from the spool | No | No | Yes |
| A collector that was down with its box | No | No | Yes |
| A collector that catches up newest first | No | No | Yes |
| Sees by itself that files were sent again | No | No | Yes |
| Works for few or irregular readings | Yes | Yes | Only for whole windows |

A was the first plan. It treats a cause, and the fourth row is likely the commonest one: every reboot of a box stops its
collector too. C looks at the effect, and keeps nothing on the box. It is blind where a collector writes a marker for a
window whose first files it does not know to be lost, so B is built beside it, to say
[when a spool was lost](#what-a-lost-spool-puts-in-doubt).

The spans travel in the entry that lists the file. An entry of their own would have doubled the log's writes, and let a
crash part the two. Each span is cut at its window's end, or one window's listing could close a gap in the next before
those rows were listed. A box without gaps costs the log one span.

Each end of a span says what silence is ordinary there, and two spans join only if both agree. With one tolerance for
the box, a single late correction, which is a file of few readings, would have bridged a gap among steady ones. The
limits, 30 s and ten evenly spaced times, are judgements. Too strict a limit costs a provisional result and an alert.

Three more ways to a final result that lacked readings were closed at the same time:

| Way | Now |
|---|---|
| A window had a final result, and then a provisional one because a late file was refused. Those who asked for final results still got the first | The window has no final result |
| A box was down when the table was made, as a dozen always are, so nobody knew that it had a folder | The leader calls the roll, and counts on each box until it denies having one |
| A job read two tables, and the window had expired from one, which passed for empty | Provisional |

Still open: a folder that is made while its box is down counts only from the box's return, and one silent meter among many leaves no gap.

## What a lost spool puts in doubt

On four machines, a result of 0.2.0 lacked 4 s of one box's readings and did not name the box. A file crossed a window's
end. Its later part was listed, its earlier part was not, and then the spool was lost. The log had already joined the spans
on either side, as an ordinary silence. On a loss it only tightened the ends of spans, and a join cannot be undone.

That was the third hole in this logic, and the first two had been patched case by case. The mistake was to forgive a silence when
the later span arrived. Nobody has vouched for it by then. The invariant is now:

**When a spool is lost, every second that it had neither vouched for nor listed is in doubt. A second stays in doubt until
a listing covers it, or an admin gives it up.** A spool vouches by a mark or a marker, and never for an earlier spool.

| Option, weighed by argument | Verdict |
|---|---|
| List a box's files and windows strictly in order | No. A proposal that timed out may still be committed later, and a backlog would cost a round trip a listing |
| Join spans only once a mark has passed them | No. It mends this case, but markers and resent files still need their own rules |
| Any loss needs an admin | No. Sending the files again would not mend it |
| Beside the spans, keep the exact seconds listed since the last mark. A loss puts the rest in doubt | Chosen. It is set arithmetic, so order cannot matter. A box pays at most one range for each span listed since its mark |

`crates/node/src/spool/model.rs` drives the real spans, marks and state through failed, late and shuffled listings,
restarts, wipes and old copies. After every entry, no final window may lack a row. In the end every window must be final:
by itself if nothing was lost, and otherwise after a resend or one declaration. It restates the order of a pass, and uses
no real files. With `SEEDS` raised to 60,000:

| Runs with a wrong final window | 0.2.0's rule | Now |
|---|---|---|
| A reading every second | 5,169 | 0 |
| Steady, slow or irregular readings | 4,416 | 0 |

Holding the rest of the code to the invariant showed more:

| Fault | Found by | Now |
|---|---|---|
| Only the last loss was remembered, so a marker could cover an earlier one, or a gap whose files were lost on their way | Reading | Doubts add up |
| If a pass broke off just after the readings had reached a window's end, the next one marked it without waiting for files that had failed | Reading | What to wait for is state, not a pass's local |
| A file that was open at a window's end stopped holding the mark back when it was closed, a second before it was taken | Reading | It holds until it is acknowledged |
| A folder that was swapped during a pass looked drained to a marker | Reading | Each such scan checks the life |
| A restart moved the folder's record back while a mark was on its way, so the next one saw an old copy and made a false gap | The model | The record never goes back |

The rule could not simply change. A job that 0.2.0 committed as final would be refused when its log was replayed, and voters
of two versions would part. So the log keeps the old rule up to an entry that adopts the new one. The leader holds that entry
back during an upgrade, because the first box to write it would otherwise stop every other voter.

Still open: a copy from after the last mark passes for the folder itself, so the model leaves those out. A count of listings in the
record would catch some, at the price of a sync for every pass, but never a copy since which nothing was listed. Taking
every restart for a loss would catch all, and slow meters would need an admin after each. Nor does time show a lost file
whose seconds other files cover.

## Rows to windows

The first splitter (commit 8464416) wrote each window's rows as Parquet, to be ingested like any file. The last minute's
file is on the clock from close to result, and most files have a few late rows for the window before. The reader now
keeps a chunk writer for each window, and a batch that lies in one window is passed on as it is.

One minute of a box of the quarter grid, 382,798 rows, from CSV to chunks. Best of 15, on a machine that was heavily
loaded, so only the ratios hold.

| Way | ns a row | Written on the way |
|---|---|---|
| No windows, as `ingest` does | 287 | nothing |
| Parquet parts, then ingest | 565 | 3.05 MB, for 0.94 MB of chunks |
| One pass | 307 | nothing |

## A result from no rows

Far beyond s, the scheduler left out every segment, and a header with no rows became the newest result. It named every box
as missing, but it hid the last window that had an answer, and it told the alerts that the slot had been met.

| Option, weighed by argument | Verdict |
|---|---|
| Refuse such a job in the log | No. A log of 0.2.0 that has one would replay to another state |
| Demand some share of the rows | No. Any threshold withholds the one segment's forecast that could be had, and the result states its shares |
| Do not submit it | Chosen. The slot shows as missed, and the job starts as soon as any row can be read |
| Of a window's committed jobs, give the fullest, and never an empty provisional one | Chosen too. It covers what 0.2.0 stored, and a cancelled job that someone runs again by hand |
