# Long histories

**The problem.** A forecast reads 2,688 results, and there may be as many forecasts, with an alert over each. A correction of the month unsettles all of them. Comparing one forecast unpacked 2,688 jobs at about 10 µs each,
and nothing was shared between forecasts. An entry, the scheduler's look and a batch each did that for hundreds at a time, and the first two on the thread that keeps the lead.

## Options

| Option | Verdict |
|---|---|
| Pass one `Comparison` to every caller | Not built. `since_pin` has some twenty callers, most of them deep inside other reads |
| Keep findings in the state from entry to entry | Not built. A comparison reads a dozen parts of the state, and one missed invalidation would make a wrong result final |
| **Keep findings for one read or one entry** | Chosen. A read cannot change the state. An entry keeps them only while it reviews or files jobs, and forgets the readers of what it files. A clone has none |
| Only that | Needed for entries of version 3, whose outcome may not change. But it still passes readers times lookback: 1.1 s below |
| An allowance in counted work | Not built. The count would be a rule of the log, and no comparison could be made faster without a new version |
| **An allowance by a fixed weight** | Chosen. The weight follows from the schedules' reach alone. It also sizes pages and batches |

A review that is put off changes no answer: whether a result is current is always worked out. Only the feed waits, and the word that boxes keep of outdated results.
A result that is put off may turn out void, so all its readers are put off with it. Later entries then spread nothing, and can take them in any order.

## Numbers

2,688 windows of each of the three schedules, and one file with a row for each. One process, optimization level 1, on a crowded machine.

| | Entries | The longest | All |
|---|---|---|---|
| Version 3, with findings | 1 | 1,070 ms | 1,070 ms |
| Version 4 | 118 | 60 ms | 3,100 ms |

0.8.0 took 14 s on a quiet machine for a quarter as many forecasts and no alert.

## A wrong guess

The first test asked that 600 windows cost at most 2.3 times as much as 300, and found 3.15. The smaller case fitted one entry. Each further entry begins without findings, so an alert unpacks its forecast and that one's lookback again.
That is a factor of about three, which does not grow. The test now takes two sizes that both need several entries.

## What still grows

- All reviews together pass readers times lookback, at about 0.2 µs a pair, since each pin lists what it read. Pins that store runs of windows would end that.
- One comparison is never split. A schedule that looks back over another that looks back passes the product of the two, if all are unsettled.
- An entry still passes each result that it reaches once, at about 1 µs.
- `doctor` compares every unsettled result in one read: 2 to 5 s for the state above.
