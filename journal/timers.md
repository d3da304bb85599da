# Fixed durations on a job's path

**There are 98, from the close to the commit.** Of these, 14 are intervals at which something is looked at. Nearly all the rest concern something that has failed or is late,
so a window without faults spends very few. 0.3.0 had about 40 in its jobs, pulls and puts alone, and those three now have 46: the count has
not fallen, because the standing path and the pings brought their own. What has changed is that over half of the 46 are floors or graces on top of a measured time,
and that [pings](lateness.md) can end a wait before its timer does.

Counted is each constant or literal duration that the path can wait for, or that bounds such a wait, in the standing job and in the one-off job that it falls back to.
Left out are rounds and reruns, upkeep, leases, the first start, and the link's own polls and roll calls, which find a box down in 0.6 s ([the network](../docs/internals/network.md#health)).

## What a window without faults pays

| Duration | At most |
|---|---|
| The scheduler's rest between two looks, before it sees the last receipt | 25 ms |
| A put's grace for members that it does not need, beyond the time that the others took | 30 ms or more, only while one is late |
| A file that was written in place, and that no receipt names yet | 1 s |
| A spool on a file system that tells of no arrivals | 20 ms |
| The time survey, if it falls due at the close | One round trip |

## Spool: 8

In `spool/src`.

| Count | Durations | Why |
|---|---|---|
| 3 | Polls of 20 ms near a close and 250 ms otherwise, and a rest of 50 µs for each file | Not every file system tells of arrivals. The rest bounds the cost of watching a backlog |
| 2 | Quiet of 1 s, or of 90 s where the system cannot say whether a file is open | A file that is written in place may be closed between writes. A rename or a receipt ends the wait |
| 1 | Retry after 500 ms | A file that failed must not spin |
| 2 | A window is closing from 1 s before its close to 4 s after | Its puts are urgent then, and the spool polls quickly |

## Put: 12

In `vault/src/spread.rs`, `slots.rs`, `ingest/src/store.rs`.

| Count | Durations | Why |
|---|---|---|
| 1 | 250 ms for a place in the design | A random place costs only a little coding gain. Pings end it sooner |
| 3 | Grace of 30 to 300 ms near a close, and 0.3 to 1 s otherwise | Bounds on a share of the time that the put has taken. A member that is left out costs coding gain |
| 2 | Top-up after 400 ms, sending again after 2 s | Floors under a wait that follows the traffic and the disk. Near a close the first top-up goes by the grace |
| 1 | 3 s while no box, or too few, have answered | That is load, to which more requests would add |
| 2 | Up to 5 s more for a slow disk of its own, remembered for 10 s | Its neighbours' disks are probably slow too |
| 2 | 60 s for a box that it cannot do without, and a retry after 500 ms | There is nobody else to ask |
| 1 | A look at health every 100 ms | It stops waiting for boxes that are down |

## Log: 21

In `catalog/src`, `node/src/stalls.rs`.

| Count | Durations | Why |
|---|---|---|
| 2 | Heartbeat of at least 100 ms, and 600 ms for the link to find the leader down | Floors under the [measured silence](elections.md) after which voters campaign |
| 2 | A candidate waits 150 ms for spare voters, and is waited for 10 s at most | Its disk may hang |
| 3 | Finding the leader: 500 ms for an answer, and pauses of 100 ms to 1 s | A new leader announces itself, which ends them |
| 3 | Retries after 20 ms of a request and of a read, and a deadline of 10 s | They span a change of leader |
| 1 | 10 s for a call between voters | For a box that is alive but stuck |
| 5 | Witnesses: 1 s if optional and 10 s if not, 5 s for those of a job, and two retries after 500 ms | Further boxes are asked meanwhile. A job's witnesses are told while it runs |
| 3 | A leader that stalls: 180 ms to watch the others, three stalls within 2 s, and 5 s between hand-overs | It still wins its heartbeats, so no election would replace it |
| 2 | No hand-over for 300 s after four terms of about 7 s or less | Then it is the leader's work that makes it stall |

## Schedule: 12

In `schedule/src`, `node/src/runner.rs`, `time.rs`.

| Count | Durations | Why |
|---|---|---|
| 3 | Looks 25 to 100 ms apart, and every 50 ms at which jobs may run | The log changes with every file. A change ends the longer waits |
| 1 | Grace of 3 s | The user's setting. It is not spent on boxes that are down or straggle |
| 2 | After the grace, until files have been quiet for at least 1 s, and for 30 s at most | On a thin link the last files are still on their way |
| 1 | Other jobs are suspended 200 ms before the close | Their queues must drain |
| 1 | A provisional job with under 1 s to go is not cancelled for a final one | It is about to commit |
| 2 | Retries after 1 s if the log refused the job, and after 5 s if too few boxes were up | Neither mends itself sooner |
| 2 | The time is surveyed every 60 s, with 500 ms for an answer | One wild clock must not close a window |

## Job: 25

In `job/src/coordinator`, `worker`, `node/src/commit.rs`.

| Count | Durations | Why |
|---|---|---|
| 2 | Ticks of 20 ms in a standing job, and 50 ms in a stage | Nothing happens when an answer becomes late, so it has to be looked for |
| 2 | Graces of 100 ms for an owner, and 1 s where its stand-in would have to redo a whole share | On top of its peers' time |
| 5 | Graces in a wave: 200 ms twice for lengths, and 200 ms, 400 ms or 3 s for packets | On top of the peers' time. Giving up on a few senders is cheap, and on many is not |
| 4 | Graces for a task: 250 or 750 ms in an idle cell, and 800 ms or 2.4 s in a busy one | The same |
| 1 | 3 s for a task with no peers | On top of the time for its bytes |
| 1 | 20 ms before a delegate pings the last members | Most answers come sooner |
| 1 | 30 ms for the last boxes to say which copies they have | On top of the time that half of them took |
| 2 | A silent task is probed after 2 s, and a report is repeated after 300 ms | Either may have been lost with a restart |
| 3 | A member waits 1 s for a `Go` that was overtaken, and 700 ms for a `Close` that nobody may send. A delegate sends them for 5 s | A wave must end although its delegate has died |
| 1 | A new coordinator waits 3 s for its predecessor's tasks | Their airtime is spent, so their results are worth having |
| 2 | A failed attempt is repeated after 100 ms to 5 s | Boxes need time to come back |
| 1 | Deadline of 300 s | The user's setting |

## Pull: 9

In `job/src/worker/gather.rs`, `task.rs`, `map.rs`, `vault/src/fetch.rs`, `asker.rs`.

| Count | Durations | Why |
|---|---|---|
| 2 | Another holder is asked after 500 ms of silence, or up to 4 s if that means rebuilding | Floors under what recent pulls took, plus the time for the bytes. At the close, pings end them sooner |
| 1 | 400 ms of silence for repairs | On top of the time for their bytes |
| 2 | Looks every 15 ms at how many pulls are left, and every 100 ms at health | Pinging every server would take more air than the pulls |
| 3 | A fetch gathers requests for 2 ms, hedges after 300 ms, and gives its last source 60 s | The hedge is on top of its peers' time |
| 1 | A failed fetch is shared for 200 ms | Otherwise each request that waited for it would repeat it |

## Output: 5

In `job/src/output.rs`, `coordinator/stage/storing.rs`, `vault/src/confirm.rs`.

| Count | Durations | Why |
|---|---|---|
| 1 | 60 ms for the digests of the last output | Storing its parts again is quicker than waiting |
| 1 | 3 s of silence while reducers store large results | On top of the airtime and twice the slowest store. Giving up costs a reduce |
| 2 | 1 s for a keeper to confirm a part, unless its put began under 300 ms ago | Longer than the link takes to find a paused box down |
| 1 | A look at health every 100 ms | It stops waiting for boxes that are down |

## Who is late: 6

In `net/src/stragglers.rs`, `naps.rs`, `lateness.rs`.

| Count | Durations | Why |
|---|---|---|
| 1 | A strike takes at least 25 ms | A floor under twice the neighbours' round trip. A healthy box's scheduling would earn shorter ones |
| 2 | Naps of 15 ms, of which one of 60 ms is a stall | A box that runs only now and then still answers pings |
| 3 | A straggler is avoided for 2 s, a late box for multiples of 1.5 s, and its record is kept for 30 s | Nothing says when a box that gets no work has recovered |
