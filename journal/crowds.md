# Crowds: many segments at once

**Chosen:** whatever the link sends because an answer is late slows down with the wait, and a lost first frame is asked for in the receiver's own slots. No frame has changed, so 0.7.0 understands all of it.
[The rules](../docs/internals/network.md#many-segments-at-once) are in the manual.

## The problem

On [2,000 boxes](large-grid.md), control traffic took 36 of a segment's 48 busy seconds, sound segments lost polls, and the leader took 0.5 to 2 s to reach the voters.

The first guess was that the emulator is harsher than the simulator. They share one model of the queue, and the link collapses in the simulator too, with no job at all. Nobody had tried it with many segments.
A calendar rules only what a segment's own boxes send. A box's polls had a ration, an eighth of its *own* segment's air for all its neighbours together. So 79 other segments could send ten shares of them into one.

## Figures

40 x 10 simulated boxes at 5 Mbit/s, which load a segment as 1,600 do at 20. One run each. Meanwhile a box of the first segment calls six voters ten times a second. `crates/net/tests/link/crowds.rs` keeps the first three rows.

| | Seconds | The first segment's air, s | Queue drops | Failed calls | Sound boxes seemed down | Consensus round trip, 90%, ms |
|---|---|---|---|---|---|---|
| All send 5 kB to one box: 3.1 s of payload | 15.6 → 5.2 | 14.4 → 4.2 | 72,387 → 1,057 | 281 → 0 | Yes → no | 405 → 14 |
| All pull 8 kB from nine segments, and watch those boxes: 2.3 s | 7.8 → 4.9 | 6.7 → 4.1 | 13,614 → 1,457 | 794 → 0 | Yes → no | 298 → 114 |
| All wait 3 s for one box, with three calls each | 4.8 → 5.2 | 2.1 → 2.6 | 9,797 → 5,660 | 324 → 0 | No | 83 → 35 |
| All send 5 kB of control to one box | 7.8 → 7.7 | 5.3 → 5.0 | 2,066 → 2,066 | 0 | No | 13 → 8 |
| One box asks 195 for 5 kB of control | 2.9 → 3.1 | 2.2 → 2.2 | 961 → 947 | 0 | No | 82 → 78 |

In the first row, payload had 2% of the air before. These took the rest, and each fed the others:

| Loop | MB |
|---|---|
| A poll every 80 ms for each call, and its answer | 3.9 |
| A full queue drops long frames first, so it looked like a narrow path, and boxes sent long probes | 3.0 |
| Monitors chased their boxes and sought the segment, and callers greeted | 1.2 |

In the second, pings with their own polls and repairs took 40% of the air. A late ping brought three more every 25 ms.

Two more showed by reading. A round trip of over 50 ms made a poll cross each short reply, which was then sent again. And one frame that a queue had dropped made a box send every short frame twice for a minute.

## Options

| Option | Verdict |
|---|---|
| A ration for each receiving segment, shared by the whole grid | Not built. Each box would get 1.6 polls a second, even if it alone were waiting |
| One poll for all calls to a box | Not built. A crowd is many boxes with a call or two each |
| The receiver says how long to pause | Not built. Those who need to hear it get no answer |
| **Pause for half of the wait so far, up to what the whole grid may send** | It needs no frame and no state. On 100 boxes at 20 Mbit/s nothing changes |
| Count what came unasked against control's half of the air | Second row: drops 1,457 to 931. But it took 5.3 s for 4.9, and the last row 4.1 for 3.1. Not kept |
| Nothing without a slot while the queue is long | Drops 1,457 to 1,260, and no faster. Not kept |
| Wait for the queue before polls inside a segment too | 25 multicalls at 1 Mbit/s took 24.5 s for 21.7. Not kept |
| Repair the first frames of pulled replies in turn too | 400 pulls on each box fell to 141 a second, where the test asks for 270. Their requests have already paid for those frames |

## Fewer frames unasked

Four frames of a control message came unasked, to save a round trip. From 79 segments that is 480 kB, and the queue holds 125. Credit is faster than repair there.
These are 80 x 2 boxes at 20 Mbit/s, with 5 kB from each segment to one box, and the worst of four tries. The payload needs 158 ms.

| Frames unasked | Requests: ms; drops | Replies | Requests, with 60 ms between segments | Replies |
|---|---|---|---|---|
| Four | 252; 443 | 211; 485 | 539; 416 | 431; 426 |
| **As many as fit the queue, here one** | 180; 0 | 179; 0 | 295; 0 | 302; 0 |

By itself that takes the fourth row above from 7.6 to 4.9 s, and the fifth from 3.1 to 2.4. A lone message of 1.4 to 5.7 kB pays a round trip for it, on grids of over 21 segments at 20 Mbit/s.

## On real machines

With these rules, and changes to the log, the rounds and the cut-off, 2,000 boxes kept one leader through a window. The changes were not run apart.

The other guess had been that the machines' tunnels lose frames. The emulators now number their bundles, and none was lost. Bundles came up to 280 ms late, and emulators stalled for up to 470 ms.
The segment with that stall dropped 8,401 frames in those 5 s, and carried a quarter of its share for the next 15.

We suspected the controller for slow wires, which might take stalls for a queue. It is not the cause: it helps. These are 2 x 25 real processes at 20 Mbit/s on a crowded machine, one run each, as payload's share of the air.

| Stalls | Multicalls: with the controller; without | Sprays and pulls |
|---|---|---|
| None | 87% | 86% |
| Emulators, 70 ms at a time, for 15% of the time | 71; 72% | 70; 59% |
| The same, 200 ms at a time | 60; 70% | 37; 15% |

In the simulator, boxes that stall for a quarter of the time cost at most 15%, and drop next to nothing. So it is the wire's stalls that hurt, which a real one does not have. The emulator was left as harsh as it is.

## The link's processor time

| | |
|---|---|
| An idle grid of 2 x 25 | Its links wake 1,600 times a second in all, for 64 µs each. The profile is flat, so only fewer wake-ups would help. Roll calls cause under a third, by calculation |
| A full segment at 20 Mbit/s | 3% of a core for each box |

A link that sleeps for up to 6 ms between reads on a busy segment woke 40% less often, and saved 5 to 25% of that 3%. A control round trip took 3 to 6 ms longer. Not kept.
Slower roll calls while nothing is due were not built: every box must agree on their pace, for about 12 CPU-seconds of a window's 490.

## What is left

- The first burst still overflows the queue: nothing stops 2,000 boxes from each sending a first frame at once. Consensus then loses frames too, and one round trip of the second row above took over a second.
- On 40 x 25 simulated boxes, the link's own frames take 0.2 s of the busiest segment after the close: pings 194 kB, claims 180 and health 120. That is as on 20 x 25. Half of all pings only time a box's neighbours, which a prompt first answer would make needless.
- 4 x 25 real boxes with a fortieth of a core each, and files 4 s apart, had no result after five minutes. Their air stayed three quarters full, mostly of bulk, and the links took half of the processor time. Neither one segment on one core nor the simulator showed that, and the cause is not known.
