# What time counts towards giving up

`give_up_after_seconds` went by the date. So an outage of the grid, a restore or a jump of the clocks gave up sources that had never been late, and that cannot be undone.

| Option | Outcome |
|---|---|
| Count from the start of the leader's term | Not built. With an election every few minutes, nothing would ever be given up |
| Write the time served into the log | Not built. It needs an entry every few seconds for ever, and a new cluster version |
| **Each box counts for how long it has known a leader** | Chosen. A gap of over 15 s or a step of the date starts the count again. It outlasts elections, needs no message, and works during an upgrade. A leader that has lately restarted waits longer than it must, which is the safe side |

A restore is in the log, so its time is read there. A table that was made since the last break goes by the date, or a grid that is fed its history would wait without cause.

A source that returns after its time is another case: the grid was there. Its backlog was given up between a receipt and that receipt's files. So files that receipts name are not given up while one of their windows has had a file within ten seconds. Files for other owed windows put it off by the option's value at most: [a wait without a limit](bugs/lagging-meter-stops-giving-up.md) need never end.

Expiry still goes by the date that most boxes show. It keeps an owed window until its source's box has been up for a whole retention.
