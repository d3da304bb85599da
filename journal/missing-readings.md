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
window whose first files it does not know to be lost, so B is built beside it, and does one thing: markers do not count
for the time in which a spool was replaced.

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
