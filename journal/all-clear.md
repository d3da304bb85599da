# An all-clear needs everything that its answer rests on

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

## What still holds too much

Without `--expected`, the keys' highest counts must lie in eight results. Twelve feeders that each once had one reading more were enough to hold four whole ones for good.
A bound on what was forgotten would mend that, but the largest forgotten lead is none, since small ones add up. It is open.

## What it cannot see

Without `--expected`, a count that is level hides a dead meter behind a new or moved one. A fallback that the SQL itself makes, such as `coalesce(rating, 1e9)`, is an answer.
