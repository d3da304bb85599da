# How far a schedule looks back

A schedule that reads too little gives a short answer, and one that reads too much gives a long one. Both are final.

| Option | Outcome |
|---|---|
| Plan at trial dates, and compare the scans' bounds (0.6.0) | It misses rounded edges, and any test that is not straight above a scan. More dates mend only the first |
| Ask for `--lookback` whenever SQL computes with an edge | Not built. It would refuse labels such as `date_trunc('day', window_start()) AS day`, and the manual's own test in a `FILTER` |
| Take the earliest time that the SQL computes | Not built. That label would add a day's rows to a plain sum |
| Follow times and edges through the plan, to each comparison | Chosen: `query/src/sql/lookback` |

An edge carries its earliest offset from the window's start, and the grain of which it is a multiple. So rounding a quarter hour down to an hour costs 45 minutes, in any window.
Only a test that keeps rows out gives a lookback. The first version took any test for one, and an independent tester (a model) showed that a flag beside a plain sum then multiplied that sum.
Any other comparison that has both a row's time and an edge in it is unclear, and the operator must give `--lookback`. Local midnights are among those.

A query can also look back without an edge. So a second pass carries, for each value, the scans whose times it is made from and a hash of what was done to them.
Two scans' times may meet if the same was done to both. Any other meeting, or a `RANGE` frame with an offset, chooses rows by distance, and needs a start on every table or `--lookback`.
`lag`, running sums and `ASOF JOIN` name no distance, and the manual's recipes use them within one window. They are asked about only if their time has one value in a window, or a later test for `window_start()` shows that earlier rows were expected.

The lookback is worked out only by `schedule set`. A window that runs again keeps what it had, and is never refused.

## Rounds over a range

A schedule with a lookback or `--every` had no rounds, so all its windows were shuffled after the close: 34 s for 2.7, on one segment of 25 boxes at 20 Mbit/s with a lookback of four windows.

| Option | Outcome |
|---|---|
| One series that slides, and drops its oldest window's layers | Not built. It would save the air of the earlier windows too. But a revision of the last window and the open one's rounds would undo each other, and `window_start()` changes the plan |
| **A series for each window, whose first round takes in the earlier windows** | Chosen. The air is the same as before, and is used while the window is open |
| The same loop as other rounds | A first round of 27 s would hold up the live figures of other schedules, so ranges have a loop of their own |
| Let such rounds borrow | They would take the main job's series for their lender, which has a fifth of their rows. So they never do |

It then took 1.3 s, twice, on a quiet machine. On one with several times its cores of other work, five runs took 4.8 to 21 s. In the quickest of those a stand-in gathered 9 MB,
since each slot has minutes of every window.

A range has rounds only if its rows take a quarter of what a box keeps for all schedules, so that it does not push out the first schedule's. The first round waits for the window's own first files.
