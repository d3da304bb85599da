# Forecasts are pinned apart from a job's input

## The problem

A forecaster's query reads last week's load, and the weather of the next sixteen windows. `--lookahead` let it, but that option is for readings: it waits for what lies ahead, and corrects the result when it comes.

The chain of load, forecast and overload ran on 3 x 3 boxes of one busy machine, with 450 feeders, windows of 60 s and 700 of them as history.

| | `--lookahead` alone | With `--forecasts` |
|---|---|---|
| From the close to the warning in Alertmanager | 7.4 s | 1.0 s |
| The forecast's first job after the close | 6 s, spent waiting for results of the future | At once |

Each figure is from one window. With `--lookahead` alone, every new result of the load also ran the earlier forecasts again, each of which had "looked ahead" to it.

## What was chosen

The job's range ends at its close, as it does without a lookahead. The pin has a second reading of each table, for the time after that. Only the job's files, and the search for withdrawn ones, look at it.
So the rules for gaps, staleness, reruns and recovery did not change. Late rows still revise a forecast, so `first.NAME` gives what was issued.

## Options that were set aside

These were weighed on paper.

| Option | Why not |
|---|---|
| Keep one range, and let each rule pass over its end | A reading has one digest, so a part of it cannot be compared. Six places work out gaps |
| A table option | The same table may be a forecast to one schedule and a record to another, and to change it would change what older results mean |
| Take any table with rows ahead of the clock for a forecast | One misdated row would make results final that lack readings |
| Pin the whole table as a lookup table is | A correction of the past would then never reach a forecast |
