# An all-clear needs everything that its answer rests on

0.9.0 has [replaced this design](stated-all-clear.md).

## The problem

An independent tester (a model) found five false all-clears, one after another. Each was an input that nobody had looked at: last week's load, the weather, a rating, a second table, a late file.
The leader and the islands also had a check each, and two fixes had reached only the leader's.

To check everything bluntly fails the other way. A forecast looks back a week and a dozen boxes are always dead, so some window is always short, and no warning would ever clear.

## What was chosen

One walk, `node/src/warnings/evidence.rs`, goes through the chain for both. Each kind of input has one test, and the query's own plan says which of that input matters.

| Question | How it is answered |
|---|---|
| Which times does the query use? | Each scan's times, and each list of constants, are a variable. Every filter and join condition on those alone is tried on all candidates, and strikes out those that never pass. What is not understood passes |
| Which keys are short there? | A ledger has each used result's count by key. Results never change, so each is read once, mostly from the box's own history |
| Has the weather a hole? | A query lists the times that have values, in the very files that the job pinned. The shortest step between times says what is due |
| Did the key fail the alert's test, or never reach it? | The alert's query runs again on one box, with each test of readings `x` replaced by `x IS NOT NULL`. Keys with a row where it is NULL are taken away. A join that could drop just some of a key's rows is refused |
| Is a collector late, or dead? | What is missing now must still be missing in the window before |

## Options that were set aside

These were weighed on paper.

| Option | Why not |
|---|---|
| Check the whole lookback | One short window holds a feeder for a week, and one hole in old weather holds all feeders |
| Go only by the filters straight above a table, as a job does to skip results | A forecaster joins by time: `h.t = s.t - INTERVAL '7 days'` has no filter |
| Compare the forecast's rows for a key with those when it fired | `max(kw) ... GROUP BY feeder` has one row with or without the hot hour |
| Run the forecast again with the holes filled, and compare | The filling is a guess, and `max` hides a guess that is too low |
| Demand the key in each lookup table that has its column | A table of overrides or of muted feeders lacks most keys, and a rating may be two joins away |
| Ask `missing_share` of each earlier result | Two calls to the log and up to 13 outputs each, which an island cannot make. The column is also null for a backfill |
| Hold a late collector's keys until the deadline | One that is later still would clear and raise them again |

## With a dozen boxes dead

Two honest nulls of `missing_share` held every warning. The column stays as it is, and a warning looks closer.

| The share is null because | For a warning |
|---|---|
| A silent box may have got a collector | If it had none when it last answered, it is left out. Meters that moved to it lower their keys' counts, and new ones are as unseen as any meter that was never heard |
| A lookup table that is joined by time may have moved meters | If the query only compares the table's dates with the readings' times, the dates are looked up. Keys whose rows neither begin nor end between the compared results have their plain shares |

An island does neither, and nor does a roll-up that counts.

## A wrong guess

It first seemed enough that a query's filter drops a short row. But in a forecast that joins by time, the step then vanishes, and its overload with it.
And the shipped recipe works out a share of its own, so no filter could be evaluated for it. A query is now excused only if it tests the share, pools what passes, and does not join it by time.

An independent tester (a model) then found that such a query drops all its history on an island, where the shares are NULL: a forecast fell from 200 to 50, and its warning was cleared.
There it must now ask whether a share is NULL, and its filters, tried with NULL, must strike out no time.

The same tester withdrew one station from a forecast that pools them. The census knew only the columns that the query reads, and only stations with a row in its range. It now goes by the table's whole key, and looks 100 windows further back. Without a key it counts the rows of each time.
A forecast that turned to a new column also lost its history, which had its counts and was NULL there. A CSV result that lacks one of the present columns now counts as missing.

## Sifting excuses no result that is out of reach

An independent tester (a model) kept two boxes down while a high load entered the history, cut their segment off, and let them return. The shipped forecast sifts, so its lacking pages were excused: it fell from 435 to 121 kW, and the island ended the warning.
Only a window that is known to have no result is excused now. One that a job could not read, that is listed and not on this box, that the box has in another edition, or that is later than the listing, holds all keys. So does an outdated page of the weather.
To hold is not enough, since the lacking history could also hide a new overload. An island's scribe now borrows such pages from its neighbours.

## A station must be remembered, and not looked for

Any look back has an end: 100 windows on the grid, a few on an island, and a day at most, since rows expire. So the log now has a *roster* of the series that each forecast has had, and the briefing takes it to the islands.
The roster says up to which window and position of the log it has read. The leader reads what is older and has changed since, such as history that is loaded late. An island holds its warnings if its pages do not reach back to the roster.

| Option | Why not |
|---|---|
| Look back over all that is kept, each time | Rows expire and are withdrawn, and a year of weather would be read in every window |
| Remember the stations with the warning | One that fell silent before the warning was raised would be forgotten |
| Keep the roster on the board | The two would compete for one entry's 256 KiB |
| Store it in every window | Each change of a setting is a line of the audit log, which is bounded. It is stored on news, and every 50 windows |
| Forget a station after some long time | That is the same false all-clear, later. An operator ends one with `accept-counts` |

## A column that was added later

The first fix compared headers of CSV, in results that count readings and are not sifted. It missed Parquet, sifted history and uncounted history, and held keys for a column that no query read.
Now the query's plan names the columns, and the reader's own matching of names looks for them in every result that may be used. Committed results of the same SQL over the same tables are looked at once.

## Shares on an island

With NULL shares, `WHERE missing_share < 0.1` dropped all of an island's history and raised nothing, and `coalesce(missing_share, 0)` kept its short windows.
A page now carries the very column that a job would read, and an island's own result its live shares. That costs a segment up to 13 more outputs for each page, so it is done only if some chain's SQL names the column.
To estimate the shares from the pages alone would cost nothing, but the island would then sift other rows than the grid.

A live share can also be just a lower bound: if no result that it is compared with was whole, or if earlier SQL counted more. With `--max-missing 0.5` an island cleared a key whose count had gone from 18 to 8 and, by new SQL, to 6.
Such a share now counts as unknown for a warning, as [the grid's does](known-shares.md#a-lower-bound-clears-nothing).

## A backlog that is still to come

An independent tester (a model) ended a cut just at a close. The next forecast had the newest window whole, sifted out the cut's windows as short, and cleared a warning that its revision raised again 2 s later. That was so in 3 of 9 runs.

To hold the short keys of every provisional result would mend it. But with a dozen boxes always dead every result is provisional, and one noisy count would hold a key for four weeks.
So a sifted result holds its short keys only if rows have come since, if it left files out, or if a box that the newest result has still owes that window. An island cannot tell, and takes every provisional job's result so.
The price: a collector that never vouches for an outage holds its keys until `table declare-lost`. The tester showed that with a box that was off for two windows, and patching does that daily. A time limit would be a guess that the backlog is not coming, so there is none.

## What held too much

Without `--expected`, the keys' highest counts had to lie in eight results. Twelve feeders that each once had one reading more were enough to hold four whole ones for good.
A bound on what was forgotten would mend that, but the largest forgotten lead is none, since small ones add up. The dropped counts are [now stored](known-shares.md#counts-that-vary).

## What it cannot see

Without `--expected`, a count that is level hides a dead meter behind a new or moved one. A station whose rows had all expired before the alert was set, or before its query began to tell stations apart by other columns, is not known. A fallback that the SQL itself makes, such as `coalesce(rating, 1e9)`, is an answer.
