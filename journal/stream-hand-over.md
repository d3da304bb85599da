# Handing held rows on

`drain`, `stop-feeding`, `backup` and a clean stop each ignored the rows that a box had answered for.

| Design | What breaks |
|---|---|
| Refuse while the log has the box as a holder | A box keeps hold of an idle source for 25 hours. And a write may come just after the look |
| Wait a minute | A box that is cut off keeps its rows for longer |
| **The box lists its rows on request. Before a drain or a stop it first refuses writes** | Chosen. Only the log's holders prove it to `drain` |

A backup and `stop-feeding` wait 8 s at most, since some box is always dead.

At SIGTERM a box lists its rows, but does not let go of its sources. To take one up again needs the log, and it may start next on an island. So the runbook for new hardware carries `streams/` over.
