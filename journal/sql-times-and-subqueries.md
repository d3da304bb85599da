# Times, subqueries and refusals in SQL

## The problem, and how we knew

Ten small queries of ordinary meter work gave a wrong answer or an unreadable refusal in 0.3.0. To see how far each kind went, we
ran about 700 time, date and text expressions, 120 whole queries and 100 mistakes through `xorcast reference` and DuckDB 2.0.1.
The table had seven rows, chosen to hurt: both changes of the clocks, a month's end, a time before 1970, the year 9999, and NULLs.

Of the 371 time expressions, 134 agreed in 0.3.0, 137 were refused though DuckDB answered, and 37 differed. Most of those 37 only
print otherwise. These were wrong with no warning, and nobody had reported them:

| Expression | 0.3.0 gave |
|---|---|
| `strptime('2027-01-05 10', '%Y-%m-%d %H')` | Midnight. An hour with no minutes was dropped |
| `strptime(...) AT TIME ZONE 'Europe/Paris'` | Two hours off, as `strptime` gave an instant and not a clock reading |
| `INTERVAL '1 hour' + day` | The day, without the hour |
| `to_timestamp(1799144107.25e0)`, `to_timestamp(1e10)` | ...07.249999872, and the year 2262 |
| `ORDER BY day RANGE 60 PRECEDING` | A frame far longer than 60 days. Over timestamps it ran too |
| `RANGE INTERVAL '1 hour' PRECEDING` over dates | The hours were cut off |
| `max` and `ORDER BY` of intervals | 36 hours were shorter than a day |
| `lag(n, 1, 0.5)`, `try_cast('1.5' AS INTEGER)` | 0 and NULL, where a cast rounds |

## Microseconds everywhere

Where a date, text or another unit meets a timestamp, DataFusion brings both to nanoseconds, which end in 2262. 0.3.0 had one repair,
for comparisons with text. The same failure was in `CASE`, `coalesce`, `IN`, joins, unions, `VALUES` and subtraction.

| Option | Verdict |
|---|---|
| Extend the repair to each place where types meet | It needs a list of those places, which the repair for floats shows to be long and easy to leave incomplete |
| Let DataFusion choose, then turn every nanosecond type in the plan into microseconds | Chosen: one rule in `time/microseconds.rs`, and the old repair went |

Our wrong guess was that a cast's unit never carries meaning. For `date + time` DataFusion multiplies the time into an integer of
nanoseconds and casts that to a duration, so the rule made 10:15 into 427 days. The sweep caught it. A cast from a number now keeps its
unit and is converted afterwards, and `date + time` no longer goes that way.

Functions that work in nanoseconds inside had to be replaced: `date_trunc`, `date_bin`, `to_timestamp`, `to_char`, `timezone` and the
series. They share one small frame, `kernel.rs`, and one file of calendar arithmetic. Each is tried on its constant arguments while the
query is planned, so a wrong pattern, unit or zone is refused before a job runs. `date_trunc` to a second, minute, hour or day of a
plain timestamp is handed back to DataFusion. It is right in any year, and shuffle keys are built from it, so the main job's plan is unchanged.

We follow DuckDB across changes of the clocks but for one case. It truncates 02:30 in the first pass of the repeated hour to 02:00 of the
second, which is later than the time itself, and puts two hours' load into one group.

## Patterns of other dialects

`to_char(ts, 'YYYY-MM')` could be translated or refused. PostgreSQL and Spark disagree on the same letters (`mm` is a month in one and
minutes in the other, `DD` a day of the month or of the year), so a translation would be a guess. It is refused, also when only part of
the pattern is foreign, as in `'%Y-MM'`.

## Division by zero

The manual said that it fails, and `/` gave `inf` as DuckDB does. Changing the manual was the cheaper cure, but an infinite total reaches
a forecast unseen. Now a zero divisor fails if it is an integer or a decimal, and floats keep their own rules. Two things had to stay
quiet: `sum(kw) / count(kw)` of no values is NULL, and `sum(a / n) FILTER (WHERE n <> 0)` must not look at the rows that it turns away.
A constant divisor costs nothing, as it is checked once.

## Correlated subqueries

DataFusion lifts a correlated filter out of a subquery, but not through a `LIMIT`, nor through a group unless it is an equality.

| Option | Verdict |
|---|---|
| Match `ORDER BY ... LIMIT 1` and write `row_number` | Covers equalities only, and so not "the reading before this one" |
| Match `b.ts < a.ts ... LIMIT 1` and write an as-of join | Far cheaper for that one shape, and no help for any other. Left for when it is needed; the manual points to `lag` |
| Join the distinct outer values in at the bottom and carry them up | Chosen. One method serves values, `IN`, `EXISTS`, lateral joins and a series for each row |

Subqueries that DataFusion can plan keep their plans. The method reads the outer query twice, and that hid a trap: ties at a `LIMIT`
are broken by the columns that are read, so the two copies could keep different rows, and the join would give NULL. Where the outer
query breaks ties, both copies are made to read all of its columns. Stacked subqueries double the plan, so they count against the limit on reads.

## arg_max

It is `first_value` with an order and a filter, and so gets the same rule for ties. Taking the least value among ties would be simpler,
but then `arg_max(ts, kw)` and `arg_max(meter_id, kw)` could name different rows.

## The register recipe

"A fall to under half is a reset" cannot tell a blip from a reset, and sees no swap that goes up. Neighbours tell a blip: the register
comes back. Only physics tells a swap: no meter counts 52,000 kWh in a minute. A fixed limit alone would zero a large customer, so the
limit is the greater of 250 kW and ten times the meter's own median load, and each step that is left out is counted in `resets`.

## A second comparison

226 further expressions of times, dates and text, written without sight of the tests, were compared with DuckDB 2.0.1 on six rows each.
207 agreed, 12 were refused here, 2 by both, and 1 only by DuckDB. Four differed silently. `time_bucket` of a date from a date gave a
timestamp, which is mended. The other three read text that DuckDB does not, a leap second or `7:05 PM`, and are in the manual.

## Refusals

DataFusion's errors are text, with Rust's names for types and dumps of its trees. Checking every form ourselves first would repeat its
planner. `wording.rs` rewrites the text in one place instead. It depends on DataFusion's words, so a test pins whole messages, and an
upgrade that changes them shows there.
