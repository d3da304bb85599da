# The shipped forecast

**Problem.** Operators want to know of an overload before it comes, and the project shipped no forecast. The yardstick was a ridge regression in numpy with one fit for each lead time, on 20 lags and calendar terms.
The aim was at most 1.05 times its mean absolute error at 15 minutes and 1, 4 and 24 hours, over the last quarter of a series.

**Choice.** One schedule fits and forecasts in each run, with the aggregate `regr_ridge`. A daily fit would cost a hundredth, but a schedule of 15 minutes cannot read one of a day,
and a model that is stored can be stale or out of an island's reach. Exact sums of products make the equations the same in any order. They are a tenth of a reference run's time, and window functions are most of the rest.

## Inputs

The inputs were chosen in numpy on 15 series: ten of real load, from [OpenSTEF](https://github.com/OpenSTEF/openstef-offline-example) and [ETT](https://github.com/zhouhaoyi/ETDataset), and generated homes, a factory, solar, wind and growth.
These are the geometric means of the ratio to the yardstick, and how many of the 60 ratios were over 1.05.

| Inputs | 15 min | 1 h | 4 h | 24 h | Over |
|---|---|---|---|---|---|
| Latest loads, and the usual load of like days at the origin and the target | 0.995 | 0.994 | 1.049 | 0.962 | 18 |
| And yesterday's at both | 0.988 | 0.974 | 1.011 | 0.951 | 15 |
| And two daily harmonics | 0.982 | 0.964 | 0.969 | 0.949 | 6 |
| And a third | 0.980 | 0.959 | 0.961 | 0.948 | 4 |
| **And the day before yesterday** | 0.980 | 0.955 | 0.950 | 0.948 | 4 |
| Two harmonics, with last week's loads too | 0.985 | 0.969 | 0.976 | 0.986 | 9 |
| Two harmonics, with 21, 14 and 8 days of history for 28, at 24 h | | | | 0.958, 1.004, 1.106 | 7, 11, 25 |

Wrong guesses: that last week's load would help, and that a profile would make harmonics needless. A penalty that grows with the lead time changed little.

## Lead times

A fit for each of 96 lead times is twelve times the work of eight bands. In a band, each example takes another lead time, so the weights suit all of them. That costs under 1% at the four scored lead times, and under 2% between them.
Taking only every second to fourth example in the longer bands halves the work, and costs up to 1% on the whole but 3% on one series. It was left out.

## Results

On the first 30 days of OpenSTEF's point 438, which was among the 15, the SQL itself was run from each of 815 origins:

| | 15 min | 1 h | 4 h | 24 h |
|---|---|---|---|---|
| The recipe, MW | 0.760 | 1.551 | 1.947 | 2.103 |
| The yardstick, MW | 0.781 | 1.606 | 1.959 | 2.056 |

Eleven further real series were looked at only afterwards, with the same model in numpy. Two of them are longer or later parts of that point, and three are other columns of ETT.
The mean ratios were 0.977, 0.985, 0.991 and 0.921, and two of the 44 were over 1.05: 1.11 and 1.09, on one substation.
The worst case of all is generated wind at 24 hours, at 1.3, where nothing can be known and every input adds noise. The generated factory has 0.47.

The bound is three times the error of the fit. It was passed by 0.5% of the loads on the first 15 series, and by 1.8% on the other eleven, where the worst had 3.7%. At 2.5 times it was 1.3% and 3.1%.

## Stages

A CTE is worked out again for each use. With the fits as a `GROUP BY` that is joined back, and the coming quarters from a `DISTINCT`, the query had five stages.
The fit as a window function leaves three, and `unnest` for the coming quarters leaves two. The bytes are the same, and a reference run of 15 feeders takes 2.7 CPU-seconds for 3.7, in a build at `opt-level` 1.

## Outliers and the range of a fit

A glitch stayed in the fit's error for four weeks, and after an outage the weight of a day's mean carried forecasts to 20 times the highest load.
An earlier quarter is now a gap if it is over three times the 99th percentile, or under a hundredth of the 25th. The median would not do, as it is near 0 for wind and sun.
The day's mean is held to its range in the examples, and the result to theirs, widened by a tenth on either side.

The SQL was run from 384 origins with four weeks of history, on ten series of OpenSTEF and six of ETT, each scaled to a mean size of 100. These are the mean absolute errors. The last column is for ten generated feeders after twelve hours of zeros.

| | 15 min | 1 h | 4 h | 24 h | All 96 | Over the bound | After an outage |
|---|---|---|---|---|---|---|---|
| Before | 8.49 | 17.82 | 28.75 | 33.70 | 31.16 | 1.34% | 61 to 2,059 |
| Only glitches left out, and ranges widened by half | 8.49 | 17.82 | 28.75 | 33.70 | 31.16 | 1.34% | 21 to 149 |
| Outages left out too, and the narrow ranges | 8.54 | 17.85 | 28.75 | 33.44 | 31.09 | 1.33% | 1 |
| **And what recurs at its time of day kept** | 8.55 | 17.85 | 28.71 | 33.44 | 31.09 | 1.33% | not run |

The rise at 15 minutes is one standard error. The wrong guess was that ranges would be enough: the forecast then ran to their edge and stayed there. A long dip that is not near 0 still does that.

## Less work

A reference run of 100 generated feeders with four weeks took 17.7 CPU-seconds. Its profile was flat: a fifth for the fits, a fifth for four moving means, and most of the rest for sorting and copying eight rows for each quarter.

| Change | CPU-seconds |
|---|---|
| The fits as a `GROUP BY`, which carries the coming quarters along in a list | 14.2 |
| And the moving means over a `RANGE` of times, for which there is a fast operator, with the sines worked out once for each quarter | 9.4 |

With the allowances for switches and drops that came later, a pair of runs took 10.4 for 14.0.
The forecasts and bounds had the same bytes as before, on those feeders and from 63 origins of OpenSTEF's point 438. So the errors above stand.
The window function had once been chosen to save stages. The list saves them too.
