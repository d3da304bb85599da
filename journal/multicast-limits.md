# Switches that limit or forget multicast

An independent tester (a model) found two faults with a Linux bridge as the switch.

## Joining again told no one

The new socket joined before the old one closed, so the interface never left the group and the kernel sent no report.
Now the old socket leaves first. That alone would miss the monitor, whose socket hears its own roll calls, so a box
that the roll calls find deaf rejoins too. Boxes that share one interface still hide each other's leaving.

## Storm control

A limit of 128 frames a second passes every roll call, so no box was deaf, and senders repaired by multicast without end.

| Option | Verdict |
|---|---|
| Fall back on heavy loss alone | No. A bad cable or a slow receiver would multiply the airtime just when it is short |
| Pace multicast to the limit | No. 128 frames a second are 0.8% of a share of 200 Mbit/s |
| Return to multicast after a while, and see | No. Each relapse would cost a wave its sprays, and `doctor` would come and go |
| Compare multicast with unicast in a trial | Chosen. It takes 64 frames of each kind, about 190 kB |

A trial shows a limit if half of the unicast arrives, and the best of four witnesses gets less than half as much
multicast. Receivers have a socket for each kind, so an overloaded one also drops multicast alone. A witness therefore
says whether it has just read over 80 multicast frames at once, and if all have, the trial shows nothing.

An idle port has its whole allowance, so a trial of a known limit first multicasts half a second of the share to no one.
One box of a segment does that, at last once a minute. The test holds it under 1.5% of the air.

5 MiB to five boxes, simulated at 200 Mbit/s, one run each, from the moment of the limit. Unicast alone needs 1.1 s.

| The switch passes | Airtime for each byte | Time |
|---|---|---|
| 128 frames of each second | 6.1 | 1.7 s |
| 1 frame in 8 ms, with 2% loss | 6.9 | 1.5 s |
| 800 frames of each second | 5.2 | 1.5 s |
| 20 frames in 10 ms | 5.7 | 1.2 s |

What failed on the way, with the first row's time:

- Deaf boxes were no witnesses (6.2 s, and never found). A switch that counts by the second blocks a sending monitor's
  roll calls long enough to make all boxes deaf. With them, 3.2 s.
- An unclear trial was followed by a rest. Repeating it at once gave 2.5 s.
- Only lost fragments started a trial. But a sender whose claims are lost slows to an equal part of the air, and
  asks what is missing only at the end. Unanswered claims now start one too, which gave 1.7 s.
- A message that turned to unicast while repairs waited never sent those fragments. On real UDP two ingests of four
  failed so, after 10 s. The simulated cases had missed it, and a test now tries twenty lengths under three limits.
- The finding first travelled in roll calls. It is now a frame apart, so a healthy grid sends what it always did. With
  that one more byte in each roll call and answer, the test of 25 boxes on a wire of half their share saw 2,979 drops,
  where it allows 100. The cause was not traced. Slowing down for a thin wire seems to hang on timing.

A limit that passes more than half of the multicast is repaired like loss, which takes less air than unicast. `doctor` names it once two trials
in 35 minutes have lost an eighth of their multicast, and next to no unicast. That finds 100 frames in 10 ms, of about 170. It misses 120: eight
long messages set off one trial, which lost 2 frames of 64. Half of a trial is unicast, so it stays under such a limit by itself.

## Long round trips

The plain simulation failed 2 of 40 seeds at 500 ms, and 16 of 24 at 900 ms. A call is given up after about a second of
silence, and the log's timers follow the share alone. Stretching all that needs a round trip on which all boxes agree,
and would slow every failover. So `--delay-ms` now ends at 500. Nothing measures the round trip of a real site yet.
