# A schedule is proved to stay in its window, or states its reach

## The problem

A scheduled job reads one window. SQL that needs other rows then gives a wrong result, and calls it final. 0.7.0 searched the plan for
[signs that it looks back](lookbacks.md), in 1,200 lines, and passed whatever showed none. Independent testers (models) kept finding SQL without such a sign:

| SQL | What 0.7.0 did |
|---|---|
| `ts >= E` beside `ts < E`, for an earlier edge | Read nothing before `E`, so every meter was new |
| A join with the two hours before each row, which ends at `window_start()` | Read a quarter hour |
| A join with tomorrow's weather | Asked for `--lookback`, and then found no weather: no job could read later rows |
| `lag` | Lost each window's first step |
| `GROUP BY` an hour | Called a quarter's sum the hour's |
| Rows that meet by an hour that a sender stored, or by an event's ID | Passed it |

## Options

| Option | Outcome |
|---|---|
| Add a sign for each find | That was the last three rounds. The list of what looks back has no end |
| Ask every schedule for its reach | Not built. Everyone would write `--lookback 0` without thinking, and the guide would need it |
| Work out the reach where every scan has a plain start, and ask otherwise | Not built. A `lag` after such a start still loses its first step, so it needs the proof anyway, and then two ways to get a reach |
| List what is harmless, and ask about all else | Chosen: `query/src/sql/local`, 750 lines |

Each value gets one of seven kinds. Only a time that lies in its row's window and cannot be NULL may bring rows together. A function that the proof does not know spoils a time, so a new function
can only cause a question. A `GROUP BY` without a time passes, as "for this window" is what a schedule means.

The arithmetic of edges stayed, for two uses. A stated lookback that is less than a plain test asks is refused, since 0.7.0 raised it silently and its users may rely on that.
And a join of two tables needs no `--lookahead` if the tests give each of them an end within the window.

The first version let edited SQL inherit any reach above 0. An independent tester (a model) changed 15 minutes to 2 hours, and got a quarter's sum. Each query that is not proved now needs its own word.

A lookahead holds for all tables, as a lookback does, so a pin still has one range. One range for each table would let a forecast be final at the close, and not only once the later readings are in.
It would also change every comparison of a result with its input, and was not built.

## What it costs

The main job, the guide's query and the hourly roll-up pass. The main job needs `--lookback 0` if its windows are not whole minutes. So do harmless queries that the proof does not follow:
a join with `valid_from` and `valid_to`, `WHERE hour(ts) < 7`, a join that is written with commas, and `NOT EXISTS` on the same time.

The register recipe now gives NULL for a meter without an earlier reading in reach. SQL cannot tell a schedule's job from a `submit`, which reads nothing before its window, so that gets NULLs too.
Giving NULL only when other meters have earlier readings would spare it, and would miss an outage of all meters.

## Tests

`query/tests/query/local.rs` draws 2,000 queries. Each that is proved must give the same rows window by window as over all windows.
The cases above are in `query/src/sql/local/tests.rs`, and a lookahead runs on a cluster in `xorcast/tests/processes/own_window.rs`.
