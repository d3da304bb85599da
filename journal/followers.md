# What a follower copies

| Where its rows come from | Outcome |
|---|---|
| `SELECT * FROM results.NAME` for the window (0.6.0) | That is the window's present result in the schedule's present columns, and need not be what the change named |
| `/v1/job/output`, converted by the follower | Not built. CSV has no types, and the shares need the log |
| `/v1/result/rows` | Chosen. A box plans the job's own SQL for the types. If its table is gone, a column has the schedule's type if its values fit, and is text otherwise |

Each change has its own cursor, which is saved after its delivery and is also the webhook's key. The whole backlog is read first, so a copy that is filled again never goes back to an earlier revision.

A column in PostgreSQL that would change a value stops deliveries until it is altered. Widening it unasked would break its readers, and passing over the window would leave a hole that nothing shows.

The follower needs boxes that have that route. While one of 0.6.0 answers or leads, it says so and tries again.
