# Elections on slow flash and thin links

## The problem

With 25 voters, 0.3.0 took 7 to 9 s to fail over when fsyncs took 10 to 500 ms, and 25 s or more at 300 ms. After a power cut
it took up to 109 s. At 2 Mbit/s, 50 ingests at once brought six changes of leader, and 40 failed. Even on fast disks a
failover took over 1 s, which is half of a whole job.

Openraft has one timer for two questions: whether the leader is gone, and whether an election has failed. It was 325 to
675 ms. An election needed five fsyncs in a row, so on slow flash the next began before the last could end.

## Options

| Option | Why not |
|---|---|
| Longer timeouts | Every failover then costs what the slowest flash needs |
| Timeouts from measured fsyncs | After a power cut a voter has one sample, of its own disk, and waits for the slowest of 13 others |
| The link's verdict alone | It takes 0.6 s, and misses a leader whose box is up |
| **Openraft's timers off, and a candidate that says it is still at work** | Built. It needs no estimate of any disk |

The first three were weighed and not built.

## What was built

- **Silence** (`raft/silence.rs`) decides when a leader is gone: 3.5 heartbeats, or more if longer silences have lately ended well.
- **A canvass** replaces the pre-vote. Of two boxes that canvass at once, each hears of the other before its own round ends,
  and the lesser drops out. So one stands, and voters sync one vote each.
- **Two fsyncs went.** Openraft saves a vote again when it has won, on the leader and then on each voter. That promises
  nothing new, so it now rides with the first entry.
- **Pace** (`pace.rs`) derives the heartbeat, the size of a batch and the log's waits from the thinnest share. A batch was
  256 kB on any link: 24 s of airtime for 24 voters at 2 Mbit/s, under a timeout of 3 s, and so sent again for ever.
- **Reads share rounds.** 200 reads a second had filled 5 Mbit/s with heartbeats. Rounds are now spaced to take a quarter at most.

These were measured together, not one by one. [The last section](#timings-of-040-and-earlier) has the simulated figures. On
fast disks the median failover fell from 1.03 s to 0.38 s, all of it by the first item.

On real processes, 2 x 15 boxes with 25 voters, on 32 cores that other work held at a load average of 200 or of 800. Five kills
of the leader each, until a table was made through another box:

| | Load | Failover | `cluster up` after `down` | 50 ingests at once | Elections that no kill caused |
|---|---|---|---|---|---|
| Fast disks | 200 | 0.47 to 1.5 s | 1.0 s | All | 0 |
| Fast disks | 800 | 0.8 to 1.9 s | 2.1 s | All | 0 |
| Fsyncs of 10 to 500 ms | 800 | 1.9 to 3.6 s | 4.2 s | All | 0 |
| Fsyncs of 300 ms | 800 | 2.2 to 2.5 s | 3.3 s | All | 0 |
| 20 Mbit/s, 35% loss | 800 | 1.6 to 2.7 s | 2.5 s | All | 0 |
| 2 Mbit/s | 800 | 2.0 to 3.2 s | 12 s | All | 0 |
| 1 Mbit/s | 800 | 4.2 to 5.0 s | 25 s | All | 0 |

The last column covers the ingests and 20 s of rest. The aim was 0.5 s and ten fsyncs. The medians meet it in the simulation, but
about one failover in 100 takes a second longer. The likely cause is a candidate that can no longer win, and holds the
others back until its calls to dead voters have failed. That has not been traced.

## Wrong guesses

- **That 3.5 heartbeats is safe once heartbeats are slow.** At 1 Mbit/s a burst of proposals kept the leader off the air for
  longer than those 3.5 s. Where the link's verdict comes sooner than ours anyway, voters now wait for it.
- **That the simulated disk costs what a real one does.** Real failovers at 300 ms took 3.2 to 3.5 s, and simulated ones about 2. A
  real disk remembered only the last file synced in a folder, and synced the folder again for any other. The log and the
  witness's notes take turns in one. Remembering four gave 2.2 to 2.5 s.
- **That founding is one request.** The client hedges it over up to 16 boxes, and each made the founder stand anew. It took
  23 s on slow flash, and never ended at 35% loss. It now takes 6 s and 4 s.

## One commit

A listing, a pin and a commit each take one round trip to the median voter and one fsync, with the leader's own beside it.
That is the least that a majority allows. A box that is not the leader adds its own round trip. At 30 ms and fsyncs of 10 to
100 ms, that came to 91 ms at the median. The origin's witness note adds 50 ms to the acknowledgement, but nothing to the pin.

A voter has one batch in flight, so under a burst an entry waits for half of the one before. Pipelining would save half a round
trip of that, 15 ms here, since the fsync would still be waited for. It needs ordered calls, and more messages on a thin link. It
was not built.

## Timings of 0.4.0 and earlier

These are of 0.4.0 or earlier, in simulated time on the real link protocol: 200 Mbit/s segments, 1 to 3 ms of delay, 5 ms a sync, 25 voters, no CPU cost.
Failover is from the leader's crash, pause or isolation to the next commit, over 100 seeds. The worst cases
differ from run to run, by up to a factor of three.
`cargo run --release -p xorcast-catalog --example log_timings`

| | No loss | 10% loss |
|---|---|---|
| Failover, median and worst | 0.38 s, 1.17 s | 0.42 s, 0.61 s |
| The same with 12 voters gone | 0.40 s, 0.48 s | 0.50 s, 1.28 s |
| A restarted voter counts again, worst of 24 | 0.06 s | 0.19 s |
| 400 boxes propose at once | 0.21 s | 0.52 s |
| Most of 400 boxes have witnessed a job, worst of 20 | 0.015 s | 0.015 s |
| From a power cut to a commit, with 388 of 400 boxes | 1.16 s | 1.18 s |
| Idle airtime on the leader's segment, link heartbeats included, in a later release | 120 kB/s | 154 kB/s |

On slow flash, with 30 ms between segments and 1% loss. Each is the median and the worst of 50 seeds, until a write has
been acknowledged. Half of the failovers lose 12 voters.

| Each fsync takes | A write | Failover | Power cut |
|---|---|---|---|
| 10 to 100 ms | 0.14 s, 0.21 s | 0.89 s, 1.17 s | 1.14 s, 2.06 s |
| 10 to 500 ms | 0.49 s, 0.75 s | 2.43 s, 3.22 s | 2.36 s, 3.55 s |
| 300 ms | 0.64 s, 0.67 s | 2.05 s, 2.52 s | 2.34 s, 2.98 s |

On thin links, with 400 boxes and one run each. The leader did not change in any.

| Share | 400 boxes propose at once | Power cut |
|---|---|---|
| 20 Mbit/s, 35% loss | 7.1 s | 2.6 s |
| 5 Mbit/s | 6.0 s | 6.6 s |
| 2 Mbit/s | 15 s | 21 s |
| 1 Mbit/s | 31 s | 49 s |
