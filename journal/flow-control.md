# Flow control for a whole segment

**Chosen:** a calendar of airtime that every box copies, by listening to the others' claims. Today's figures are in
[docs/network.md](../docs/internals/network.md).

## The problem

A segment is one queue, shared by its 25 boxes and by hundreds of others that answer pulls. It has to stay full whether
one box is sending or all, and a full queue must not cost heartbeats. Loss says nothing about congestion. The owner
grants us a share, which may be well below what the wire carries, so delay need not say anything either. And any box may
be dead or slow, including one that others depend on.

## Four designs

All four are in commit 73b8555, chosen by `XORCAST_RIVAL`, and share everything else, including credit between segments.

- **Fixed:** each box has a 25th of the share.
- **Delay:** each box raises its rate until the queue passes 8 ms, and then backs off.
- **Arbiter:** the first box that is up keeps the calendar, and grants slots on request.
- **Calendar:** each box multicasts its claims, and keeps its own copy.

Payload as a share of 200 Mbit/s, with queue drops in brackets (`traffic --simulate --megabytes 100`, 4 x 25 boxes):

| | Fixed | Delay | Arbiter | Calendar |
|---|---|---|---|---|
| One box sprays | 3.8 | 87.6 | 94.2 | 94.3 |
| 25 boxes spray | 93.5 | 66.5 (1,241) | 93.4 | 93.3 |
| Pulls of 2 kB to 2 MB | 72.4 | 62.3 (4,491) | 89.2 | 89.9 |
| Sprays and pulls everywhere | 73.0 | 63.6 (2,915) | 88.3 | 89.5 |
| One box, 10% loss | 3.8 | 87.6 | 41.8 | 94.3 |
| 25 boxes, 10% loss | 92.9 | 71.5 (1,014) | 77.6 (17,119) | 93.0 |
| One box, while box 0 runs 10 ms in 100 | 3.8 | 87.6 | 29.2 | 94.3 |
| 24 boxes, the same | 89.9 | 63.8 (1,233) | 75.7 | 92.9 |
| 25 boxes, on a wire of 1 Gbit/s | 93.1 | **189.2** (4,712) | 93.6 | 93.9 |

The rivals were written once and not tuned, and the calendar was. Delay would do better with care, but it cannot keep to
a share that the wire does not enforce. The arbiter equals the calendar on a good day, and its trouble with loss could be
mended by asking again sooner. Its trouble with a slow arbiter needs an election by speed, and a dead one stalls the
segment until it is noticed. The calendar depends on no box. Its price is that every box wakes for every claim, which
shows with 400 boxes on a segment.

## What went wrong on the way

The first calendar (ef5d9d3) gave 93% in simulation. With real processes on a busy machine, 25 boxes multicalling got
**11%**, with 14,308 drops, and sent 451 MB to deliver 50.

1. **Silence looked like a free segment.** When the emulator was kept from running for 20 ms, no claim got through, so
   each box found the calendar empty and grew its slots to the whole channel. Now a box starts at its fair part, grows only
   after it hears a claim newer than its own first, and lets every box that was busy have a turn between two of its own.
   The first fix counted a box as warm for 150 ms, and failed again when one pattern followed another.
2. **Repair multiplied the loss.** A receiver that lacked more than parity could mend was served by unicast. After a
   queue drop, that is all 24 at once. Now losses are resent by multicast, and a receiver goes to unicast only after two
   rounds that bring it nothing.
3. **A claim followed its own burst,** so it was late, and the first thing that a full queue dropped. It now goes ahead.
4. **Busy boxes were counted by the clock.** With 45 ms in the queue, most had "not claimed lately", the count fell from
   25 to 3, and slots grew eightfold. They are now counted as of the newest claim heard.
5. **The emulator stalled for up to 180 ms** and then found its queue full of frames that a wire would have carried
   meanwhile. It now gives late frames the airtime that it missed, and asks for a higher priority.

## Senders that lagged, and a box that woke

In every wave some healthy senders took half as long again as the median, and after faults the next ingest sometimes
took 2.5 to 3.8 s in place of 1.5. Both were found by logging each box's frames and bookings in steps of 100 ms, on the
quarter grid, and then shown in simulation.

**Lag.** The guesses were the processor, and then a calendar that had drifted. The cause is plain: turns were equal, and a
box serves other segments' pulls ahead of its own spray. In the test of 25 sprays of 1 MB, three boxes that also served
1.7 MB of pulls each ended at 1,310 ms, and most others at 1,060. The job had worked round that by making a box that had
finished wait up to 0.4 s for its wave ([waves](waves.md)). The log showed what that cost: the air was 98% full inside a wave,
and about half empty for 0.1 to 0.2 s between two.

| Option | Verdict |
|---|---|
| Sprays strictly ahead of pulls | Not built. Sprays follow each other for seconds, so no reduce could begin meanwhile |
| Equal turns, and a box waits for its wave (24dcc2f) | The gaps above |
| **Claims carry the spray's sequence number and frames left, and slots follow them** (4800f7a) | All 25 end within 150 ms. No box waits, and a later wave fills whatever an earlier one leaves |

**Waking.** A box that had been paused claimed a slot, and then read the seconds of claims that it had slept through. All
preceded its own, so each pushed its slot back. It answered calls, and so looked healthy, but sent no bulk: 1,958 ms for
500 kB after a pause of 3 s. The first fix entered old claims into the gap before the box's own. It failed (1,924 ms) for
neighbours never heard before, whose clocks are unknown. Now a slot never starts later than the calendar's end, which was
already kept near the others' view.

## A wire slower than the share

The calendar knows only our own traffic. Three boxes therefore make an empty claim every 25 ms, and their delay stretches
everyone's bookings. The first controller stepped once in 100 ms on the least delay of that interval. On a wire of half
the share it swung between an empty queue and a full one: 990 drops in 50 MB from one sender, and 11,668 from 25 after a
derivative term was added (before the fourth fix above; 3,806 in a like run after it). A proportional-integral controller
on the last four delays drops 1,400 to 1,700 frames while it learns the rate, then none, at 93 to 95% of the wire.

A starved machine looks the same as a slow wire. At a load average of 450 on 32 cores, boxes booked 13.6 s for 7.8 s of
bytes in one job. Ignoring any delay of less than 150 ms was tried. A wire of half the share then dropped 2,387 frames in
place of 1,313 from one sender, and 829 after it should have settled, so that was taken out again.

## A collapse that outlasted its cause

The [outside check](outside-checks.md) cut a segment of a 10 Mbit/s grid off for a while, on separate machines. After the heal
the lead changed every few seconds, and then for minutes the segments carried a tenth of their share, with idle processors
and no drops. Only a restart cleared it.

The guess was that the controller above had stuck at its limit. Cutting the segment's boxes one by one on one machine
showed nothing. A simulation with many calls on each box showed both phases, and a count of bytes by kind of frame gave
two causes. Polls needed no slot, and come every 80 ms for a call that gets no answer: enough calls fill the wire with polls,
which loses their answers. And all that airtime was then booked, stretched tenfold, which filled the calendar for minutes.

| 3 x 8 boxes at 10 Mbit/s, pulls of 3 kB | Calls a second: before the cut | During it | After it | Then 1 MB, alone |
|---|---|---|---|---|
| 20 calls on each box, either version | 540 | 670 | 540 | 0.86 s |
| 100, before | 490 | 440 | 520 | 0.86 s |
| 100, now | 480 | 660 | 520 | 0.86 s |
| 400, before | 90 | 0 | 0 | over 100 s |
| **400, now** | 300 | 520 | 350 | 0.86 s |

Polls now have a ration, one for control and one for bulk, and debts are booked only half a second ahead. Either alone
would do for this case. The first keeps the segment working, and the second bounds the harm of whatever flood comes next:
15,000 calls given up at once used to hold a later pull for 27 s. One poll for each silent peer, in place of one for each
call, was not built. It would not limit the polls to peers that answer, which were enough for the first phase.

The same check found that a segment which can send but not receive was never down, and a job waited for it. Its boxes hear
each other, so none marked its frames as isolated. Now a frame is also marked when its receiver is on another segment, has
been given up, and has not been heard since. After a heal both sides mark theirs, so a marked summary is answered with a
greeting, which breaks the tie. The wire format is the same.

## The leader's last frames

On 16 machines the last minute's ingest took 1.4 s in half of 16 runs, and 2.2 to 4.4 s in the others. It was always the
leader's segment. Its disk was idle, so that first guess was wrong, and so was the second, that the leader's processor was
full: on one machine, with as many clients polling it, it used a tenth of a core and nothing stalled.

The simulation needed both the readers and the leader's rounds to its 24 voters. Then 25 multicalls that need 1.0 s took 2.5
s, and with one seed 14.8. A slot is as long as the backlog at its claim, and whatever control traffic comes up before it
opens goes first. Once the bulk that is left is smaller than that, none of it ever moves.

Claiming twice as much after such a slot was not built, since boxes that pull always have new work, and would waste what they
did not use. Reserving the slot's whole bulk would have turned every box's interim traffic into debt. One frame a slot is
enough: the worst of 13 simulations is now 1.13 s. With this and the ration, the patterns in the manual moved by under a point
without loss, and by −5 to +4 points at 10% loss.

## Between segments

A receiver buys credit with its own slots, and the sender then needs a slot on its side too. A pull's first frame comes
without credit, so the request pays a deposit for it. The poll for a missing reply mattered more than expected: at 50 ms
it fired while most replies were merely waiting for slots, and pulls of 2 kB got 77%. At 100 ms they get 82%, and losses
take longer to mend. It now follows twice the measured wait, from 100 to 300 ms. A mean of the waits took in the
calls that were lost, and at 10% loss pulls of 2 kB fell from 63 to 57%. An estimate that moves 5 ms a call gives 61%.

When every box pulls, a reply waits long for credit, and its sender polls meanwhile. With pulls of 40 kB on 16 x 25 boxes,
polls and statuses took 52 MB beside 1,200 MB of payload. Payload as a share of the segment, from
`traffic --simulate all-pull-large`:

| Credit | 16 x 25, 150 MB | 4 x 25, 100 MB | The same, 1% loss |
|---|---|---|---|
| All messages take turns (54fd1f9) | 86.6 | 88.3 | 84.8 |
| **Nearly whole ones first, in a window of 32 frames** | 88.2 | 89.5 | 87.4 |
| The same, and polls up to 1 s apart in place of 0.5 | 88.7 | 89.9 | 79.6 |

For pulls of 4.5 kB the link adds 12%: 5.5 in the replies' headers, and the rest in the request, one credit and one
acknowledgement. Credit could travel in the request, and the acknowledgement could go. That would save 3%, or 0.1 s of the
main job (calculated), for a second way to repair a reply. It was not built.

## Waking costs more than copying

With all four segments full, 100 boxes and their emulators took 3.7 + 1.3 cores, half of it in system calls and under a
tenth in the cipher. Tokio registers a socket for writing too, so every read woke the other side. Registering for reading
alone gave 2.7 + 0.7 in the next run, though later runs have ranged up to 3.5 + 1.2.

## The link of 0.3.0 on real processes

`traffic --megabytes 100` on 4 x 25 boxes at 200 Mbit/s, one run each, on 32 virtual cores that other work kept nearly full. No run had a
queue drop, a failed call or a false alarm.

| Pattern | Payload, as a share of segment 0 | Control round trip, median / 99% | Cores, boxes + emulators |
|---|---|---|---|
| One box sprays | 94.1% | 7 / 20 ms | 0.8 + 0.2 |
| 25 boxes spray | 93.7% | 5 / 11 ms | 0.8 + 0.2 |
| 25 boxes multicall 500 kB to all | 91.0% | 16 / 95 ms | 1.9 + 0.4 |
| One long pull from another segment | 90.8% | 6 / 26 ms | 0.9 + 0.3 |
| Pulls of 2 kB | 81.9% | 5 / 14 ms | 4.5 + 1.5 |
| Pulls of 2 kB to 2 MB | 90.4% | 5 / 31 ms | 3.0 + 1.1 |
| Sprays and pulls on all segments | 89.1% | 7 / 30 ms | 3.5 + 1.2 |

| Idle grid | Airtime | Cores, boxes + emulators |
|---|---|---|
| 16 x 25 | 0.1% | 0.4 + 0.2 |
| 40 x 25 | under 0.25% | 1.4 + 0.8 |
| 1 x 400 | 0.6% | 0.3 + 0.1 |

With 400 boxes on one segment, every box hears every claim. There 25 sprayers reached 90.6%, with 481 queue drops, on
2.7 + 0.5 cores.

Real UDP was run on 3 x 10 network namespaces behind `tbf` (`--namespaces`), with no drops. For 50 MB of multicalls the
kernel counted 52.95 MB, heartbeats included, where the boxes counted 52.90 MB both there and on the emulator. With
socket buffers held to the kernel's default of 208 kB, sprays, multicalls and long pulls kept 90% or more.

## Patterns of traffic in 0.4.0

The command was:

    cargo run --release -p xorcast-net --example traffic -- --megabytes 100 [--simulate --loss 0.01]

4 x 25 simulated boxes of 0.4.0 at 200 Mbit/s, one run each. The figures are payload as a share of segment 0's capacity, from the order to
the last reply. Headers allow 95% at most. Sprays count as sent: the job repairs their losses.

| Pattern | No loss | 1% loss | 10% loss |
|---|---|---|---|
| One box sprays | 94.3% | 94.2% | 94.2% |
| 25 boxes spray | 93.7% | 93.5% | 93.5% |
| 25 boxes multicall 500 kB to all | 92.4% | 87.7% | 77.3% |
| One long pull from another segment | 93.7% | 92.7% | 84.6% |
| Pulls of 2 kB | 82.7% | 80.8% | 65.3% |
| Pulls of 2 kB to 2 MB | 90.7% | 89.7% | 75.7% |
| Sprays and pulls on all segments | 89.4% | 88.9% | 84.7% |
| All boxes pull about 4.5 kB at a time | 87.7% | 85.8% | 62.5% |
| All boxes pull about 40 kB at a time | 89.6% | 85.8% | 75.6% |
