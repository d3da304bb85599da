# A job's own window, and the register recipe

As a schedule, the register recipe booked 24 kWh for 36, since each job lacked the step across its window's edge. With a lookback it booked 60,
since SQL could not tell the window from what came before. `window_start()` and `window_end()` now can. They become constants as the SQL is read,
so they bound scans, and rounds go on, which `now()` would stop.

| Question | Chosen | Not chosen |
|---|---|---|
| The recipe with no `--lookback` | The schedule plans its SQL for two windows, and looks back as far as a bound that moves with the window | A refusal: nothing in SQL could ask for one. NULL for a meter with no earlier reading: every one-off job would have only NULLs |
| New SQL for such a schedule | It keeps only a lookback beyond what the old SQL needed | Keeping it all: a plain `sum` would count an hour too much |
| The recipe where there is no window | `window_start(ts)` gives its argument | A window of all time: `SELECT window_start()` would print the year 1 |
| Which steps a window books | All up to its end, less all up to its start, each judged without later readings | Those that end in it. A spike of 10 kWh in a window's last reading would stay booked for ever |

The last choice reads the lookback's rows twice. Both passes use one figure for the meter's usual load, or else they would judge a large meter's steps differently.
