# The large grid with cells that compute

## The question

One machine holds 100 boxes at their true load, and the simulator's processor times are a model. Neither says what 2,000 real processes do. With 0.7.0 they took 16.9 s with the leader struck, and collapsed with files 8 s apart.

With files 10 s apart, 60 faults and the leader struck in some windows: does the grid stay steady, is the answer right, and which step after the close is now the longest?

That takes 40 machines of 8 cores. Fewer cores would measure only their lack.

## The answer: it is not steady

`bench --preset large --file-gap 10 --last-gap 10 --repeats 3 --strike-leader-in 2,3` ran once, at 27ae1739 with the smaller build. The machines lost 5 to 10% of their time to other guests, where that was looked at, and their tunnels use their cores.

**The first window had no result eight minutes after its close,** and the run was ended. That window had 60 faults, and spared the leader. There were 18 terms and 32 jobs, and no answer to check.

| From the start of the log | What the leaders logged |
|---|---|
| 5 s | A sound segment is called poor, before any round |
| 12 to 28 s | The first round takes 16 s, and is ended unfinished when another is. 25 objects are called unreadable |
| 79 to 93 s | The second round has 2.1 GB to do. Up to eight segments are called poor, and it is ended too |
| 119 s | The leader takes 0.7 s to reach most voters, and hands over |
| 125 to 129 s | The third round is ended likewise. No round ever finished |
| 150 s | The close's job is pinned with nothing missing. It has the whole window to do, and makes way for another after 9 s |
| Afterwards | Jobs follow each other, and the set of poor segments changes 89 times in all. Most leaders hand over for being slow to reach the voters |

In the first minute after the close, the busier of the first machine's two segments carried 48 s of traffic, 36 s of it control. Its 50 boxes used 170 CPU-seconds. That machine was a third idle in two samples.

So the loops that were to be removed are still there, by other ways in:

- **The cut-off takes a full segment for a lossy one.** [Its premise](cut-off.md) is that a busy segment still answers polls. Here sound ones were blamed from the first files on. Whether the emulator's queues or the tunnels lost the polls is not known.
- **A verdict ends a round, so lateness still makes work.** The next round has all that has come meanwhile, and is later still.
- **A leader whose segment is full looks like one behind a failing uplink,** and so does each successor.
- Control traffic fills the air, and nothing has been done about that yet.

The wrong guess was that the simulator would show this. Its 40 x 25 run, with four files, took 6.1 s, but that was before the cut-off landed. Nobody ran 80 x 25 with fifteen files and all changes together.
0.7.0 was not run at this pace, and neither was this code with files 30 s apart. So whether this is worse than 0.7.0 is not known.

Next: repeat it in the simulator, with fifteen files 10 s apart. Let no verdict end a round or the first job before the cut-off, and judge a leader's link only against how full its segment is.

## The second question

Four loops have since been found and cut, each in a small reproduction: the link's own polls and repairs, the log's resends, the leader's hand-overs, and verdicts that ended rounds.
One machine cannot run them together at full size: the simulator needs 17 GB for three files, and it did not show the collapse. So, on the same 40 machines and with the same command: is the grid now steady, and which step after the close is the longest?

## The second answer: steady, in 26.6 s

It ran at 6089583b, for one window with 60 faults and the leader spared. There was one term, and no segment was called poor. The tunnels lost nothing, but whole machines stalled for up to 470 ms.
The run ended before its check, so **the answer was not checked.**

| From the close | |
|---|---|
| Before | The first round took 8 s. Then none came for 61 s, and the next three took 22, 22 and 11 s. The largest segment never caught up |
| 3 s | The grace ends with 3 of 2,000 files on their way, and a provisional job is pinned |
| 17 s | Its orders are done, with 165 stand-ins. The largest segment has moved 33 MB of rows, and a usual one 6 |
| 19 to 26 s | The final job takes 4 s for those three files, and 3 s for its output |

The leader's segment carried 5.7 s of control after the close, and a usual one 1 s. All boxes used 1,229 CPU-seconds.

The check asked for the job's 30,000 files. The client hedged that over 16 boxes, whose replies shared the leader's air, so none ended in time and all began again. That filled the segment for 40 s.

## The third question

A round now follows each delivery, the first job waits for files that are being stored, and a job's files go to one box at a time. The simulator holds 20 segments of this load at most.
What do those changes give on 2,000 boxes, is the answer right, and what does a struck leader cost?

## The third answer: right, in 6.2 and 13.2 s

It ran at 8dd8ced2, for two windows with 60 faults. No change of leader was unprovoked. The changes were not measured apart, and the machines were other ones.

| Seconds from the close | Leader spared | Leader struck |
|---|---|---|
| A new leader serves | | 3.1, after 0.44 s of silence and a vote of 0.35 s |
| A provisional job is pinned, without two files | | 4.6 |
| The last acknowledgement is seen | 3.75 | 7.7 |
| The final job is pinned | 3.1 | 10.0 |
| Its orders; its output | 1.7; 0.7 | 1.7; 0.8 |
| A client hears; has every byte | 6.2; 8.1 | 13.2; 14.7 |
| Control on the busiest segment; CPU of all boxes | 1.6; 726 | 2.2; 860 |
| What XOR saved in the rounds, of 4,000 MB of input | 255 MB | 79 MB |

With the leader spared, the longest step is the one before the pin: the last files are stored and listed. With it struck, it is the provisional job, which the final one waits behind.
The wait for files that are being stored did not prevent that job. Why not is not known. Meanwhile one segment was called poor. So was another for 9 s of the first round, when no box was faulty.

Next, in order: keep a new leader from pinning without files that are on their way, or let the final job go beside the provisional one. Shrink the listings, and the three trips of the rows that cross. Field links and the storm have not been run.

## The fourth question

The final job now goes beside a provisional one, a box that is busy delivering is waited for, and a stalled segment's rows are not rebuilt at once. The leader logs which boxes were last.
The simulator neither holds 80 segments of this load nor showed the 13.2 s. On the same 40 machines: what does a struck leader cost now, and which boxes and steps hold up the pin?

## The fourth answer: 7.2, 7.3 and 8.9 s

It ran at 12dbf9d3, for three windows with 60 faults. Each had one job and the right answer, and no change of leader was unprovoked. The largest box had 333 MiB.

| Seconds from the close | Leader spared | Leader stopped | Leader slowed |
|---|---|---|---|
| A new leader serves | | 3.1 | 6.9 |
| The job is pinned | 2.7 | 4.8 | 3.3 |
| Its orders; its output | 2.5; 1.1 | 1.3; 0.5 | 0.3; 0.6, under the new leader |
| A client hears; has every byte | 7.2; 8.4 | 7.3; 8.8 | 8.9; 10.0 |

So the provisional job is gone, and a stopped leader costs little. The spared window was slower than the 6.2 s before, in its orders, with up to 196 stand-ins for 60 faults. That was not traced.
Listings take 1.5 to 2.5 s to reach the log, though the last files need only 1 s of air. [Gathering](gathering.md) has the suspects.

## The fifth question

Three windows say little of the worst, and field links and the storm have not run on 2,000 boxes with this design. One machine cannot hold them.
On the same 40 machines, with the release's code: what do more windows give, and do field links and the storm hold?

## The fifth answer: steady but slow on crowded hosts, and the storm is not passed

It ran at 4f9f1338. On eight machines that were looked at, other guests took 16 to 50% of the busy time, and 60% on the storm's leader. That was not looked at in the fourth run.

| Run | Pinned, s | Result, s | |
|---|---|---|---|
| 60 faults, leader spared | 7.5, 7.3 | 11.5, 12.3 | Right, with one job each |
| The leader among them | 16.2, 13.7 | 20.0, 18.4 | Right, with one job and one new term each |
| Field links, leader spared | 8.5 | 14.5; every byte at 16.6 | Right |
| Field links, leader struck | | 24.7 | The run's time limit came before its check |

The worst window had 5.5 s of control on one segment, and 1,323 CPU-seconds after the close.
The first suspects were two new changes: the last files are decoded as they are overheard, and a segment waits less for its last boxes. So 12dbf9d3 and 4f9f1338 ran the fleet grid side by side, with the leader struck, beside other work.
They took 2.6, 5.3 and 4.6 s against 2.7, 4.3 and 5.4, and 265 CPU-seconds a window against 261. That points at the hosts, but does not rule out a loss that shows only at size.

The storm ran on field links, for two windows. The calm one before took 18.9 s. There was one new term, and none that no fault had caused.
Its windows had five and three jobs, whose first results were computed 14 and 13 s after the close. None had all spared segments within its slot, and nor had the live figures. An island's took 3.7 to 5.3 s.
Two machines then stopped the run, since they had made their input too slowly, which may be why some files were lacking. No answer was checked. The storm needs input that is made beforehand.
