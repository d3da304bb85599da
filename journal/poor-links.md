# Links that are thin, long, narrow or lossy

**Chosen:** the link adapts by itself, and no site has anything to set. What it does today is in
[docs/network.md](../docs/internals/network.md#poor-links).

All timers had been set at 200 Mbit/s, on a wire without delay. Each trouble below was first seen on real processes, then
reproduced on the simulated network, where `crates/net/tests/link/{thin,cables}.rs` keep it. "Before" is commit 1035fbd.
Figures are simulated, from one seed, unless they say otherwise.

## A thin share

Each of 25 boxes multicalls the other 24, while a leader calls 24 voters every 150 ms.

| Grid and share | Payload alone | Before | Now | Heartbeat's round trip, median / 99%: before | Now |
|---|---|---|---|---|---|
| 2 x 25, 5 Mbit/s | 8 s | 12.2 s | 10.5 s | 125 / 314 ms | 28 / 136 ms |
| 2 x 25, 2 Mbit/s | 10 s | 21.0 s | 14.9 s | 795 / 1,116 ms | 69 / 170 ms |
| 2 x 25, 1 Mbit/s | 20 s | 54.9 s | 33.6 s | 1,733 / 4,128 ms | 114 / 248 ms |
| 16 x 25, 1 Mbit/s | 10 s | over 300 s | 20.8 s | 1,991 / 4,131 ms | 116 / 405 ms |
| 2 x 25, 20 Mbit/s, 35% loss | 4 s | 10.0 s | 11.4 s | 69 / 1,180 ms | 35 / 373 ms |

No bulk call failed before. It was the leader that could not be heard, so the log changed leaders and the ingests' listings
timed out. There were four causes.

1. **A round could not take 40 ms.** The least slot is two frames, so 25 of them take 300 ms at 2 Mbit/s. Boxes then
   took each other for idle, and overbooked the wire: 3,463 drops. The calendar's times now grow with the least round.
   Scaling the time that a box listens after its claim as well left a lone sender with 73% of the share. A box that has been
   alone for a turn now skips that, and gets 89%.
2. **The leader had a 25th of the air,** like everyone. See urgent slots, below.
3. **Health traffic fed on itself.** An idle 16 x 25 grid filled a 1 Mbit/s segment for good, with chases for answers that
   other chases had pushed out of the queue. Rather than scale a dozen timers one by one, the clock that they all read runs
   slower below 5 Mbit/s. It follows the thinnest share of the grid, since a monitor on a fast segment would otherwise give up
   on a slow one between two summaries. The idle grid now takes 4.3%. The price is that a dead box takes 3 s to show at 1 Mbit/s.
4. **Polls grew as the square of the segment.** Every 2 s each sender of a long multicast polled each receiver, all at the
   same moment, for 500 drops each time. A multicast that is still being sent no longer polls. With a ration that had
   been slowed twice by mistake, mending this took 2 Mbit/s from 19.9 to 14.9 s.

One such cost is left: the first multicalls on a segment greet every pair of boxes, which is 108 kB, once.

At 35% loss, a chase and its answer both arrive 42% of the time, so twelve fail about once in 700 roll calls. A box that is known to be
lossy now gets three times the tries. A block's parity also ran out there, so a block may now have as much parity as data
(12.5 to 11.4 s). That case is still slower than before, and I did not find out why.

Whole segments still seemed down now and then. A monitor that missed another's summaries sent more of its own, but got only
the usual five a second back, and five in a row are lost once in 200 times. It now asks for an answer. In eight minutes at 35% loss
the views changed 94 times without that, and never with it.

When all 50 boxes call all others at once, 1 Mbit/s takes 7 to 9 s and drops thousands of frames, though no call fails. A smaller
allowance without a slot halved the drops of later rounds, but took 7 to 11 s, so it was not kept.

## Delay that is no queue

The calendar slows down when claims arrive later than the quickest so far. A lasting delay therefore held it at a tenth of
the share, until the allowance for clock drift had eaten the difference, which takes minutes.

| Option | Verdict |
|---|---|
| The least delay of the last few seconds as the base | Not built. A slow wire's queue is held at 15 ms and never empty, so the base would creep up until frames drop |
| Take the base anew after idleness | Not built. It misses a change in the middle of a job |
| Rebase once the rate is at its floor | Not built. It takes 3.4 s for 37 ms, and 25 s for 18 ms (calculated) |
| **Leave slots unused for a moment, and take what delay is left as the base** | One way from 2 to 40 ms, 4 s of payload: 78.4 to 5.8 s at 20 Mbit/s, and 42.3 to 5.2 s at 200 |

Boxes go on claiming meanwhile, so the measurements go on too, and no message is needed to agree on the moment. At first,
draining disturbed a wire that really is slow: 298 drops after it should have settled, where the test allows 100. Now a queue
that has drained is left to the controller for 2 s. The second in which the delay steps up still drops a fifth of a burst.

## A tunnel that drops long packets

Polls and their answers are short, so they passed, and a transfer sent the same frames for ever: 68 times its size in 300 s.

| Option | Verdict |
|---|---|
| Frames of 1,280 bytes for all | Costs every site 0.9% and 17% more frames (calculated), and tells `doctor` nothing |
| A fragment size for each message | Sprays cannot follow, since all who decode a wave must agree on its packets' size |
| Let the kernel fragment | Firewalls drop fragments, and neither the emulator nor the simulation could test it |
| **Cut the sealed datagram in two, below everything else** | 4% more airtime on that path alone, for every kind of frame |

The limit is kept for each segment, not each peer: 160,000 pairs would each have to find it. Suspicion needs no
certainty. It lowers the limit at once, and only answered probes raise it, so a false alarm ends with the first probe.
At first only unicast could raise the suspicion, and a narrow sender's multicast fell apart into 24 copies: 69 s for 4 s of
payload. Now a receiver that has lost a whole message raises it too: 9.9 s the first time, and 4% over the usual after that.

The first rule against endless transfers counted every poll, and failed 15 calls that were merely long. Now only unanswered polls
count, and rounds of repair that change nothing.

## Naming a lossy box

The monitor already asks every box five times a second, so it keeps the share of roll calls that are never answered. Counting
chases would have blamed slow boxes. If the monitor's own cable is bad, everyone looks lossy. It then steps down, once,
and its successor finds either one lossy box or a lossy segment. Probes between neighbours would tell at once, for 40% more idle traffic.

## A crowd of readers

Each request for an output fetched it from its holders again. A box now keeps the parts that it has lately fetched, up to 16 MiB. That alone
would do little on 400 boxes, where 200 clients pick 157 different ones. So the clients that reach one segment all turn to the same
box there. One box for the whole grid would save more airtime, but would send all their downloads over one segment.

## On real processes

One run each, on a machine with a load of 200 to 300 on 32 cores. The first five ran on 2 x 25 boxes with emulators, and the rest
with `tools/cables.py`. "Now" also has the changes to the log that were made in between.

| | Before | Now |
|---|---|---|
| 50 ingests of 200 kB at 2 Mbit/s | Not done after 300 s | 33 s, none failed |
| 50 ingests of 400 kB at 20 Mbit/s and 35% loss | All failed | 13 s, none failed |
| The same without loss, after the round trip rose to 80 ms | 215 s, 8 failed | 6 s, none failed |
| 200 readers of one output at 20 Mbit/s: airtime; a small job alone and beside them | 25.4 MB; 1.6 and 3.8 s | 3.8 MB; 1.3 and 1.3 s |
| 50 ingests of 100 kB at 1 Mbit/s | The cluster did not start in 120 s | 34 s, none failed |
| An interface is made anew | No multicast after 45 s | Multicast within 5 s |
| A box loses 30% each way | Not named in 40 s | Named by `status` and `doctor` in 14 s |
| A tunnel of 1,400 bytes | No result in 40 s | The right result, and `doctor` gives the MTU |

## 400 spools that start together

Each of 16 x 25 boxes gets a file of 100 rows and its receipt at one moment, on one virtual machine of 8 cores. That is too few for 400 boxes, and its
load reached 800. One run each, and a job over the window then gave the right sum.

| Share | The grid starts | Every spool is empty | Changes of leader |
|---|---|---|---|
| 10 Mbit/s | 4 s | 19 s | 3 |
| 5 Mbit/s | 5 s | 17 s | 2 |
| 2 Mbit/s | 10 s | 39 s | 0 |
| 1 Mbit/s | 21 s | 105 s | 1 |

I take the changes of leader at 5 and 10 Mbit/s for a lack of processors, but have not shown that. An earlier build had none at those shares.
On 2 x 25 boxes of the same machine, none of 50 ingests at once failed, and the leader stayed. They took 31 s for 10.4 MB as stored at 2 Mbit/s, and 10 to 20 s for
20.8 MB at 20 Mbit/s with 35% loss, in three runs each.

At 1 Mbit/s the spools at first never emptied. The simulator had missed that, because its spools waited for their table, and their retries were already spread out.
It now also starts them together. Each row below adds to those above it.

| Change | Simulated seeds that end in time | Real processes, in 300 s |
|---|---|---|
| None | | Stuck after 30 s, with the leader's segment full. Requests gave up after 10 s in its queue, and joined it again |
| A request's deadline stretches with the log's pace | 0 of 1 | Stuck, with four changes of leader |
| So do the log's other waits, such as that before a voter is replaced | 3 of 4, twice | Stuck in both runs, with five |
| The leader calls the roll less often on a thin link | 6 of 8 | |
| **Calls to 65 boxes or more go behind other control traffic, and copies are confirmed 32 boxes at a time** | 8 of 8, in 59 to 81 s | Empty in all three runs |

I first blamed the polls of 400 waiting callers. But in the seeds that stuck, the leader's segment was three quarters idle. Counting calls by service showed
that the leader sent about 100 frames a second, and that its heartbeats waited in one queue behind its calls to every box: for copies, for spool folders
and for the time. A read needs a round of heartbeats, so none was answered. The voters then elected another box, which began with the same calls.

## The tail of short calls

A step of a job ends with the slowest of 25 or 400 calls, so at 1% loss nearly every step waited for a timer. The table has the milliseconds for one box to
call 25 others, as median / 90% of 100 rounds, at 200 Mbit/s and 1% loss. A busy segment is full of sprays, the caller's among them.

| | Idle: before | Now | Busy: before | Now | What did it |
|---|---|---|---|---|---|
| Control, 200 bytes, own segment | 2 / 29 | 2 / 2 | 2 / 29 | 2 / 3 | Copies |
| The same, other segments | 4 / 58 | 4 / 4 | 4 / 58 | 4 / 4 | Copies |
| The same, 30 ms away | 34 / 118 | 34 / 34 | | | Copies |
| Control, 4 kB, other segments | 14 / 64 | 16 / 19 | 73 / 123 | 16 / 20 | Urgent slots, copies |
| Control, 12 kB, other segments | 31 / 76 | 28 / 28 | 155 / 190 | 34 / 38 | The same |
| Bulk multicall, 20 kB | 7 / 10 | 7 / 10 | 140 / 215 | 73 / 115 | Equal bytes |
| Pulls of 4 kB | 111 / 124 | 23 / 48 | 652 / 789 | 226 / 333 | Idle: copies, earlier polls. Busy: equal bytes |

- **Copies.** No timer can mend a loss in less than a round trip, so timers that follow the round trip were not built for control. The
  last frame of a message is sent twice instead, since the loss of any other shows when a later one arrives. Replies to pulls are
  not copied: their sender cannot see whether the receiver's segment has room. Real losses come in bursts more than
  simulated ones do, and the timers remain for those.
- **Urgent slots.** A larger allowance without a slot would overflow the queue when all boxes use it at once. Urgent claims are
  ordered among themselves, and push the other slots back. Without loss they take the 4 kB round on a busy segment from 69 to 10 ms.
- **Equal bytes.** Kinds of work took turns, and a spray's turn was a whole slot, so a box gave one credit in each. Equal bytes for each
  of the three lanes cost throughput, because requests then got ahead of credit: pulls of 4.5 kB by all boxes fell from 86.8 to 80.9%, and
  from 82.9 to 69.5% at 1% loss. I first blamed the earlier polls. Switching each change off in turn showed the cause. Now credit and calls
  take turns as before, and together get as many bytes as sprays and long multicalls.

Payload as a share of the segment, from `traffic --simulate`. At 1% loss, small changes to the protocol move the pulls by 3 points either way.

| | No loss: before | Now | 1% loss: before | Now |
|---|---|---|---|---|
| 25 boxes spray | 93.4 | 93.4 | 93.4 | 92.8 |
| 25 boxes multicall | 93.2 | 93.2 | 87.3 | 87.9 |
| Pulls of 2 kB | 82.0 | 82.0 | 73.9 | 79.5 |
| Pulls of 2 kB to 2 MB | 91.1 | 90.9 | 87.1 | 86.8 |
| Sprays and pulls everywhere | 88.4 | 88.3 | 85.8 | 88.0 |
| All pull 4.5 kB | 86.8 | 86.7 | 82.9 | 83.9 |
| All pull 40 kB | 89.2 | 88.9 | 84.4 | 87.6 |
