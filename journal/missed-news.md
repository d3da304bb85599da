# News that a box has missed

Changes of tables and rosters were sent once, to the boxes that were up.

## Definitions

| Design | What breaks |
|---|---|
| Ask again after losing the leader | A box that is paused or cut off for a second notices nothing |
| Keep each write's text, and read it again when the log refuses its file | The sender has been told which rows were bad by then, and pages would differ from those of 0.6.0 |
| Ask the log for each write | `ack=box` would cost nearly as much as `ack=grid` |
| **A lease of 3 s. A change returns once every box has heard, or the lease is over** | Chosen |

A box that knows of no leader goes by what it last knew, since islands must take writes. With `ack=grid` it still confirms the definition before it takes the rows.

## Rosters

A lease would have every box ask the leader all the time, for an event that is rare. The operator's push already waits 2 s for a box. So a box asks after anything that it can notice: a start,
a pause of 1.5 s, and any change of its leader. It also asks a neighbour every 3 s.

Refusing meanwhile would end PostgreSQL sessions at each election. So clients' work is only not polled. That also stops a request that began while the box was cut off, and was waiting for the leader.
The question goes over the link, since a TLS handshake from every box would keep a new leader busy.
