# Histories of real rows

The naive twin follows the rules, so it shares their mistakes, and its files have only row counts. `crates/naive/src/rows` has histories of another kind. Each row has a value and a time that depend on the
table's options, the date and the route. They have spools, pushes, loads and streams, compressed and mended copies, `ALTER ... SET`, failovers, write-offs and expiry.
A ledger of what clients sent and were told checks three rules after every step: no acknowledged row changes or vanishes unasked, none counts twice in a final result, and no withdrawn row is in one.
The rules of cluster version 1 break all three, and a test says so.

Teaching the twin streams and loads was the other option. It would have repeated the watermark, and still known no values. So the twin has neither, and these histories have no forced recoveries, schedules or dropped tables.

They found four faults in the first draft of version 2:

| Fault | Fix |
|---|---|
| A push that had expired got other values when the spool brought it | Its reading stands too |
| A push of old rows lost them when the spool split it | Rows near the window that the push named are plausible |
| A withdrawn load that came again, in doubt, cleared its tombstone for other sources | The content stays marked |
| A job that read a push was not void when the file was withdrawn after a failover and a split | A file that goes by time is withdrawn with all its listings |

Of the first 100,000 seeds, 75514 found [a fifth](bugs/withdrawn-refused-file-leaves-copy.md).
