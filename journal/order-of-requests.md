# The order of operators' requests

A command is sent to a second box after 200 ms of silence. The first box may be paused or cut off, and act on its copy later.
A tester had `table retention` undone so, after its correction was confirmed. The rule wanted: once a client has its answer or has given up,
no copy of its request takes effect after a later request.

| Option | Why not |
|---|---|
| No hedging for changes | A client that gives up, or moves on after a silence, still leaves a copy behind |
| One key for all copies, which the log remembers | It stops a second copy, but not the only one of a client that gave up or was refused |
| A deadline in the request | It rests on clocks, and the correction can come before it |
| The client reads a position, and today's subjects judge it | They are single deeds, and only count when something changed. A stale `load --from --to` passes a withdrawal |
| Any request overtakes any other | A slow `schedule set` would starve beside a script that sends others |

**Chosen.** A box answers the first try with a position of the log, and acts only when it is sent that back. So the client was still waiting at that position,
and any later request lies after it. The log keeps the position of the last request about each table, schedule, job and setting, even if it changed
nothing. A request without a position still counts as a later one. A client that is still waiting gets 503, and begins again.

The first try is the request itself with a header, so that a box of 0.8.0 just carries it out, and the client needs no second way.
The condition is added in `Catalog::propose`, from the task's `Asker`, so that no route can forget it. Under cluster version 3 the client's position
goes into the older condition, which covers the same deed.

## Which requests pass each other

At first any request about a table overtook any other, so one passed in each round trip to the log, and the last of some dozens gave up after 30 s.

| Option | Why not |
|---|---|
| Exempt commands one by one, as was done for `CREATE TABLE` | The next benchmark finds the next command |
| Order by the positions that were handed out | Clients that ask together are handed the same |
| Order by window or source | A file spans windows, and a stated time pays for another window's withdrawal |
| Answer a copy of the last request with success | It needs a digest of each command without its stamp, and saves only one more try |

**Chosen.** Each request has a kind, and `Kind::could_undo` says which later kinds overtake it. Withdrawals cannot undo withdrawals, nor can losses, dismissals, starts, stops or replacements
undo their like. A copy of the very same deed is still refused. What sets a thing as a whole, such as a retention, is overtaken by all, and a request for a table or a job that is there already overtakes only that.

I first told a copy by its words alone. An independent tester (a model) withdrew a file by its name through a paused box, again by its digest, and then brought it back. The stale request took it out.
So a request passes its like only if its window has gained no file since it was asked, or, if it names no window, if they are about different boxes or sources.

The others still pass one at a time. But a refusal shows that the log is at work, so the client's 30 s begin again with each, for up to 120 s. And it drops no copy for being slow, since that may be the one that won.

## What it does not order

- Requests about different things, such as a schedule and the table that it reads.
- Loads among themselves. A load is overtaken by an operator's change, and neither it nor a stated time overtakes anything, or steady loads would starve the operator.
- The steps of a restore.
- A later request that the box answers without the log, such as the removal of a receiver that is not there.
- A request without the header. One that was held up in the network or in a paused box's socket has the same bytes as one that was sent just now, and a box must carry out the second.
  Only refusing all such requests would end that, and with it every client that is not ours.

Nothing was timed. A change costs one more round trip to the box, and one more read of the log.
