# One rule for moving the lead

## The problem

Eight places ended a living leader's term: its disk, its port twice, its stalls, a sounding, a quieter segment, an upgrade, and silent voters. Load gives most of those signs too.
Each change began the round again, which was more load, so the state outlasted its trigger. 2,000 boxes had 19 terms and no result. 3 x 25 on three cores had [6 and 12](lateness-makes-no-work.md).

The one sign that was real was badly used. A leader behind a lossy uplink resigned, and in storm seeds 4100038, 4100230 and 4100284 nobody led for up to 20 s.

## Options

| Option | Outcome |
|---|---|
| Keep the detectors, and let one place ration their hand-overs | Not built. It would move the lead less often, for the same wrong reasons |
| Longer timeouts | Not built. Every real strike would pay |
| The whole of Raft on a thread of high priority | Not built. Applying a long entry would block it |
| Voters judge the leader, and depose it | Not built. Each would have to time all others, and none knows of the leader's disk |
| **The link's thread gives the evidence, and a successor must pass the same trial** | Chosen. [The rule](../docs/internals/load.md#when-the-lead-moves) |

The move to a quieter segment is deleted. [Its own measurement](standing-jobs.md) never showed a gain, and it was not measured again.

## What each change gains

In simulated time, by the `elections` example, at 20 Mbit/s. Times are the median and the worst.

**A flood.** Each box keeps two calls of 6 kB going to the leader, and two from it. Three or four seeds each.

| | 3 x 25 | 80 x 2 |
|---|---|---|
| 0.7.0 | The lead is always lost | The lead is always lost |
| Queues and a tenth of the air for consensus, with pulses | The slowest commit takes 0.21 s | The lead is always lost |
| Repairs of control messages wait for their turn, and consensus may poll oftener | 0.15 s | 0.07 s |

Priority at the sender is not enough, as the segment's one queue drops anyone's frames. Every poll had brought four frames again, unasked, which kept that queue full.
Allowing fewer unasked frames was not needed, and would cost a round trip for each short message.

**A strike,** with 25 voters, over 30 to 100 seeds. None took a second election.

| | No delay, after five busy spells | Field links | The same after busy spells | Field links, 12 voters struck |
|---|---|---|---|---|
| 0.7.0 | 0.99, 1.04 s | 0.94, 1.06 s | 1.56, 1.76 s | 1.12, 1.42 s |
| Pulses, and a canvass that overlaps the silence | 0.47, 0.54 s | 0.90, 1.02 s | 1.02, 1.40 s | 1.05, 1.16 s |
| A voter whose log matches the leader's does not ask it about its commits | 0.48, 0.53 s | 0.87, 1.08 s | 1.01, 1.50 s | 1.06, 1.26 s |
| Floor | 0.32 s | 0.71 s | 0.71 s | 0.79 s |

The floor is 0.30 s of silence after the strike, four round trips, and three syncs of 55 ms, or of up to 96 when every voter counts. The round trips are half for the last heartbeat, half for the canvass, the vote, its confirmation and the first entry.
So the tail on field links still misses a second. What lies above the floor was not traced. Three seeds of 80 x 25 took at most 0.34 s, and 0.89 s on field links, where 0.7.0 took 0.57 and 1.11.

Voters had learned patience from a busy leader, and kept it for half an hour. That is probably most of the 2.2 s that noticing took on the real large grid, which has not been run again.

**A failing uplink,** on 4 x 4 with no delay and no schedule, so 0.7.0 has no soundings here. 20 seeds of it, and 40 of this.

| The uplink | 0.7.0: until a sound box leads | Longest with no leader | Now | Longest with no leader |
|---|---|---|---|---|
| Loses 50% | Not in a minute | | 4.7, 23 s | 0.7 s |
| Loses 65% | Not in a minute | | 2.1, 3.5 s | 0.03 s |
| Loses 80% | 7.9, over 60 s | 30 s | 2.1, 5.2 s | 1.1 s |
| Carries 256 kbit/s | Not in a minute | 2.6 s | 2.7, 5.8 s | 0 |
| Carries 64 kbit/s | 0.7, 6.1 s | 2.7 s | 0.7, 4.4 s | 1.4 s |

On field links the worst were 7.4 s, and 3.1 s with no leader. Of storm seeds 4100000 to 4100299, three failed before and none with the first version of the rule.

## Wrong guesses

- **That a successor needs only the offer.** The boxes behind the bad uplink have the longest logs, and won: the worst gap was 12 s. They now abstain, a successor with a short log passes the offer on,
  and the pulse lasts through the hand-over. With a cap of 1 s on learned patience, that gave 1.3 s.
- **That a successor's own good time is proof.** On three cores, and with no leave to lower the link's niceness, all were slow for a moment, and then one was quick. The successor now times the leader too, for 0.2 to 0.6 s more.
- **That the link's thread is never silent for 350 ms.** With 24 boxes on one core it is. Twelve runs of `.ci/overload` had 1 to 3 terms. I blamed `parking_lot`, which hands a lock to a starved thread, but nine of those runs had the standard lock, and were no better.
  Voters that added five times their own longest stall to their patience elected after 0.8 s in place of 0.4 to 0.6, but ten runs still had 2 or 3 terms, on a machine whose load was 130 to 500.
  It also failed a seed of `heavy_loss` with short terms and no loss, which was not traced. It was taken out.
  The next guess was the link's own lock. [It was the allocator's](link-stalls.md).

3 x 25 on three cores had one term in one run, where 0.7.0 had 6. In the simulator, `main-job --segments 6 --files 8 --file-gap 4 --cores 0.08` had four needless changes, and none in a run that had that extra patience.

A box that is stopped nine tenths of the time still hands over. That is not load, since its link's thread is stopped too, and [such a leader](ordinary-day.md) makes a window take three times as long.

## A quorum of witnesses

An independent tester (a model) cut 25 boxes off from two segments of 4. Those had the log, but no job committed, as a quarter of all boxes must note each.

| Option | Outcome |
|---|---|
| Most boxes in reach suffice | Unsafe. A start hears three quarters of all boxes, and could miss every witness |
| Count the voters' segments | Not built. Old disks have other voters |
| **Most boxes of most segments suffice, if they are more than s. A start waits unless the silent boxes are no quorum** | Chosen. It changes nothing on an even grid, where a quarter is still needed |

The price is on uneven grids: after a power cut, the log may wait for boxes of small segments.

## The tail behind a failing uplink

The test demands one term, a successor within 6 s and under 2 s without a leader. It failed in 9 of 96 runs of 18 cases, by up to 15.4 s, and 8.9 s without a leader. So the worst times above were too good.
Seeding the runtime made it pass and mended nothing, which a second reader (a model) pointed out. Traces of single seeds showed six causes.

| Cause | Cost | Now |
|---|---|---|
| A call's lost frame is sent again only after a poll and its answer have passed, which is one time in 25 at 80% loss | 2.4 s for each round of offers | The offer is sent anew with each heartbeat |
| A voter that had witnessed a newer entry hid its log from a canvasser. So a successor with a short log did not know whom to pass the offer to | 3 s | It says how long its log is |
| A heartbeat came between a voter's answer to the canvass and the vote, so it refused. The candidate's term deposed the leader all the same | 2.8 s | Its answer binds it for 0.8 s |
| Repeats at even intervals followed the frame that closed the last one, and a full queue takes only the first of a burst | 3.5 s | The pauses are random |
| A refused candidate went on waiting for voters behind the uplink, as their pings passed within a second | 1 to 1.8 s | It gives up on those that are far slower than most |
| Only the first to grant could confirm, even if one of them lay behind the uplink | 0.9 s | Later grants can stand in |

| Uplink | Before, 300 seeds: worst until a successor; without a leader | The first three, 400 seeds | All six, 1,000 seeds |
|---|---|---|---|
| Loses 65% | | 2.8; 0.9 s | 2.8; 0.6 s |
| Loses 80% | 7.8; 2.1 s | 2.5; 0.02 s | 2.5; 0.2 s |
| Carries 256 kbit/s | 6.7; 2.4 s | 5.4; 1.8 s | 2.6; 0 s |

The test now runs 300 seeds of each. At 50% loss the leader still stays for up to 18 s (median 3.8): many of its timings pass, and it commits meanwhile.

## What lay above the floor on field links

| Step | Seen in traces | Now |
|---|---|---|
| Silence counted from the end of a voter's last sync | 10 to 100 ms | From the request's arrival, unless the sync took over a heartbeat |
| The candidate synced its own vote before it asked | 10 to 100 ms | It asks meanwhile, and counts no vote and sends no entry until then |
| One lost frame among 12 confirmations | 110 to 160 ms, in one election of eight | Each is asked twice |
| A voter with a shorter log asked the leader about its commits | A round trip | Not if the leader has a later entry of the same term |
| After busy spells, one lost pulse taught a patience of 0.5 to 0.9 s | up to 0.5 s | Pulses come at each heartbeat, and a silence under 280 ms that one ends teaches nothing |

They were measured only together. Over 60 seeds before and 100 after, the median and the worst fell from 0.87 and 1.04 s to 0.73 and 0.83. After busy spells they fell from 1.0 and 1.37 to 0.73 and 0.80, and with 12 voters struck from 1.04 and 1.25 to 0.85 and 0.97.
Learning from no short silence at all, and giving a leader that the link finds down the least patience, lost a leader that keeps stalling.
Answering a vote before its sync and confirming after it would save another sync. It needs a change in openraft, and was not built.

## A full segment

On [2,000 real boxes](large-grid.md) there were 18 terms with no fault. Each leader took 0.5 to 2 s to reach most voters, and handed over.

**Consensus's tenth of the air binds only senders.** A segment has one queue of 50 ms, and boxes of other segments send into it unasked. Once that queue stands full, each round trip takes 100 ms longer, and three of them use up the whole slack of 300 ms.
The flood above never showed that, even on 80 x 8 boxes: its callers wait for their answers. `elections crowd` has callers that do not, as with pings and retries. On 25 x 5 boxes the lead moved at 20, 30 and 60 Mbit/s of such calls.

| Option | Outcome |
|---|---|
| A longer slack | Not built. Queues differ, and a failing uplink would be found later |
| Go by the calendar: no verdict while it is busy | Not built. Ingest keeps it busy while an uplink fails, too |
| The leader times its own neighbours | Not built. A bad port looks the same |
| **Neighbours time each other, while the leader times its reach** | Chosen. No change of leader in those runs |

The price is with a port that loses frames, as a neighbour's answer must pass it. Over 10 seeds, the median time to a successor went from 1.8 to 2.2 s at 70% loss. At 50% the worst went from 6.5 to 12 s.
A segment with fewer than three boxes has nobody to ask, and counts as clear.

The bottleneck may also lie outside the segment, as in a tunnel. So a leader that has handed over goes on timing its reach. If that is sound within 4 s, the trouble was the lead's own, and it tells its successor.
If that one turns slow within a minute, it keeps the lead for five minutes, unless it commits nothing for 3 s. A mere probation was rejected: it would also hold the lead behind a second uplink that really fails.

**Not mended:** if such calls overflow an *uplink's* queue, voters hear nothing and elect another leader. 6 Mbit/s of them on uplinks of 8 gave six elections in 20 s, since the link polls and repeats each call.

## A leader that is slowed at the close

On [2,000 boxes](large-grid.md) a leader that ran a tenth of the time kept the lead for 3.5 s, though five late naps take half a second. One cause was found by reading: no offer was made while a timing of the reach was under way, or for a second after it, and at a close one follows another.
A frozen box or a failing disk now offers at once. That has a unit test, and was not timed.

Two more causes are possible, and that run's log could not show them. The offer is made on the threads that also plan the job, and busy voters may have declined. Each offer is now logged.

## A leader that cannot work

The log went on while [the leader's other work failed](bugs/unfit-leader-keeps-the-lead.md), in four different ways.

| Option | Outcome |
|---|---|
| A detector for each fault | Not built. That is how the eight places above came about |
| Any try that fails or is late moves the lead | Not built. Lateness follows the lead, and so does a job that no box can run |
| The offer counts the leaders that have failed in a row | Not built. It bounds the changes, but a successor with the same hang would accept |
| **The leader examines itself, then the voters do the same, and then the leader again** | Chosen. It moves only from a box that fails twice to one that passed in between, and only if most voters pass |

The first version gave an empty piece of work 5 s on the brief threads. That could not judge the heavy ones, whose queue may take minutes. The link's record of [whether work moves](../crates/net/src/stalls.rs) can, so all four pools are judged by that.

The tester proposed to count the boxes that only the leader sees down. But a leader that can hear and not send sees none down, and with s = 3 a segment of four would never count. So it sends echoes, by segment.
A voter must reach that segment as promptly as a sound leader reaches its voters. Behind a lossy uplink the leader could otherwise fail and a voter pass by chance. That is by reasoning: without this condition, 25 simulated runs kept their leader too.

**Still open:** 150 boxes on one core, with a large job by hand, had three leaders in 59 s, on a crowded machine. The first hardly ran, and found a voter that ran on time for the moment. Then the voters heard nothing for 7 to 18 s.
The simulator did not show it with 24 to 150 boxes and down to 0.005 of a core each, so it has no test.
