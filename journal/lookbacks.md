# How far a schedule looks back

A schedule that reads too little gives a short answer, and one that reads too much gives a long one. Both are final.

| Option | Outcome |
|---|---|
| Plan at trial dates, and compare the scans' bounds (0.6.0) | It misses rounded edges, and any test that is not straight above a scan. More dates mend only the first |
| Ask for `--lookback` whenever SQL computes with an edge | Not built. It would refuse labels such as `date_trunc('day', window_start()) AS day`, and the manual's own test in a `FILTER` |
| Take the earliest time that the SQL computes | Not built. That label would add a day's rows to a plain sum |
| Follow times and edges through the plan, to each comparison | Chosen: `query/src/sql/lookback.rs` |

An edge carries its earliest offset from the window's start, and the grain of which it is a multiple. So rounding a quarter hour down to an hour costs 45 minutes, in any window.
Only a test that keeps rows out gives a lookback. The first version took any test for one, and an independent tester (a model) showed that a flag beside a plain sum then multiplied that sum.
Any other comparison that has both a row's time and an edge in it is unclear, and the operator must give `--lookback`. Local midnights are among those.

The lookback is worked out only by `schedule set`. A window that runs again keeps what it had, and is never refused.
