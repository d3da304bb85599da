# Timing a schedule from its window's close

The target for a scheduled job is about 2 s from the close, so errors of a tenth of a second matter. The earlier `scheduled` clock could
not measure that. It read the commit's time from the job's record, where a forecaster waits for an answer. It ran on one machine, kept 9 GB
a window on a quarter grid, and struck boxes at times that had nothing to do with their acknowledgements.

## An open window, from files with fixed times

A schedule can work ahead only while its window is open by the grid's clock.

| Option | Verdict |
|---|---|
| Make new rows for each window | 120 GB to write, and a reference run of about four minutes, for each of 20 windows |
| Shift the boxes' clocks | It would put a switch for the benchmark into the product |
| A table for each window, whose window runs from 1970 to the close | Chosen. The files are hard links, and the answer is known |

The price is that the window is 57 years long. Whatever the product paces by a share of the window's length is at its cap, or never happens, and no window has an earlier one
to learn from.

## Disk

Retention is at least two windows, so these tables never expire. Withdrawing every file would take 6,000 entries in the log, and then a wait for
the sweep. So the cluster starts again, empty, when the next window would pass a limit. A new cluster is cold, which can only make
the figures worse. The JSON marks those windows.

## Not disturbing the close

Receipts are hashed once, and all drafts are linked before the window opens. Each box has a thread that only sleeps and renames. On 2 x 8 boxes
of a busy machine the last move came about 10 ms after the close, and up to 70 ms with six runnable threads for each core. Acknowledgements are seen through inotify on the files themselves, so
nothing polls, and nothing depends on where a box keeps a file that it is taking.

The first version struck through the same call as `cluster fault`, which saves the cluster's state with two fsyncs and waits for a killed
process to end. With faults drawn within 0.2 s of the acknowledgement, the last fell after 0.56 s. Strikes now do neither, and each window
reports its latest one. The client and the watcher have threads of their own, so a slow strike cannot move their times.

## Provisional results on several machines

No machine has all the input, and exporting the pinned input would take minutes of airtime. So the later files are withdrawn, and a job that is
submitted by hand must give the same bytes. That catches a schedule that reuses the wrong work, but not an error that both share. One machine
still uses the reference.
