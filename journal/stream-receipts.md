# Receipts for streams

A sender that speaks HTTP writes no receipts, retries with other batches, and fails over to other boxes. Two promises must hold all the same: a row that got a
success counts once, and no window is final without a row that came within the table's lateness. The table's key gives the first. This is about the second.

## Who decides that a window is whole

| Design | What breaks |
|---|---|
| Each box vouches by its own clock | A broker that is down makes an empty window final |
| Each box vouches by the rows that it has seen | After a failover neither box has a gapless window, so it is never final. A box that restarts forgets what it saw |
| The box writes files and receipts into the spool | A new folder starts a roll call of all boxes, and a stopped source feeds again at each restart. The receipt would still have to come from one box |
| **The boxes report, and the log decides** | Chosen |

A report, or *word*, rides on the listing of the rows that it is about. So it costs no entry, is never ahead of its rows, and survives its box. It has the stretches of time that the rows
cover, and how far the box has listed all that it was sent. The log joins the stretches of all boxes.

The first idea was that an idle box lets go of a source after some seconds. Then a sender that writes once a minute needs the log for every write, and stops on an island.
Now a box lets go only when another tells it that the source has moved on. The answer to a listing names the boxes that lag.

With `ack=grid` a dead box has promised nothing, but a live one may have a write under way. It is waited for 10 s of the source's time, once.

## How far a source has come

| Rule | Counter-example |
|---|---|
| The latest row | One meter that is an hour fast closes windows, and its rows fill the gap of an outage |
| The latest row that is not from the future | In a backlog that meter's rows are in the past |
| The median of the meters' latest rows | With a reading a minute, every final result is 30 s late |
| **What 2% of the meters and one more have reached, or a row that is under 2 s old** | Chosen. A sample of 256 meters stands for all |

A fresh row covers only its own moment. At first it also let earlier rows count, and in a backlog a fast meter's rows would then have bridged the way to the present.

## What the simulator found

`--streams` has senders that are killed, cut their batches anew and roam, with fast and slow meters and outages, while their boxes crash, stall, fill up and are wiped.
Seed 39 made a window final without a row. A box was wiped while it held a fast meter's row for a window that had not begun, and the log distrusted only the windows up to then.
A word now says how far ahead its rows run.

## A disk that is put back from a copy

A box answered 202, was put back on a copy from three seconds before, and its window became final without those rows. To that box, the copy looks like a crash at the moment of the copy.
Only something outside it can know better, and only if it was told before the answer.

| Design | What it misses or costs |
|---|---|
| A number drawn for the disk, as at first | Every copy: it has the same number |
| A number for each run, which the log hears before the run's first answer | A copy from the middle of a run. And a box that restarts on an island could take no writes |
| A count of syncs in each word | A copy that goes on writing catches up with the count. And all since the last file, up to a minute |
| Distrust after every crash | Nothing, but each power cut would need an operator |
| An entry in the log for each write | Nothing, but that is `ack=grid` |
| **A *mark*, the run and its count, in each word, and to two neighbours before each answer** | Chosen. It misses a copy from after the last file only if those neighbours have forgotten or never heard |

The disk keeps the last mark of each run, so new writes cannot cover for lost ones. Marks replaced the disk's number: a wiped disk has none.
The head of a stream has only the marks of pages that are gone. With the latest one, a copy that takes a page early and the head late would claim rows that it lacks.
Neighbours keep marks in memory. On disk they would outlast a power cut, for a second sync before each answer.

## Files

Rows are read when they come, so that a bad line is named to its sender, and kept as compressed Arrow. A file is those writes as Parquet, which the ordinary reader takes.
The write that passes the close is not put into the window's last file: only its times are, so no second broadcast delays the result.

InfluxDB's senders drop a batch after a 400 or a 422. So the good lines of a batch are stored, and a line without a time is refused, since a retry would double it.

## Measured

`tools/stream_bench.py` of commit 9738c6a8, which `xorcast bench --preset streams` has since replaced. One run each, in a quick build on a machine that was several times overloaded. Stored bytes can be trusted, and airtime and CPU roughly.

| Input | Route | Files | Stored bytes a row | Airtime, MB | CPU, s |
|---|---|---|---|---|---|
| 25 boxes of 17,000 meters, read each minute, for 2 minutes at 20 Mbit/s | Spool | 50 | 6.7 | 32 | 105 |
| | `ack=grid`, every 5 s | 625 | 8.6 | 57 | 167 |
| 5 boxes of 2,000 meters, read each second, for a minute | Spool | 5 | 1.6 | 5.0 | 13 |
| | `ack=box`: CSV; JSON; lines | 25 | 2.2 | 4.4; 4.5; 3.4 | 19; 16; 20 |
| 5 boxes of 20 meters, likewise | Spool | 5 | 1.6 | 2.3 | 14 |
| | `ack=box`: CSV; JSON; lines | 25 | 2.4 | 4.7; 2.8; 1.6 | 16; 16; 15 |
| | `ack=grid`, each second | 300 | 9.3 | 7.7 | 32 |

Airtime includes the schedule's jobs. On 5 boxes it varies more between runs of one route than between routes. In a window of one minute every file is one of the small ones before the close.
The first two rows were taken before sparse runs and rosters, which save more on a whole minute than on 5 s of it, so their ratio of 1.8 may have grown.

A run of the first input with `ack=box` stored 125 files at 6.9 bytes a row and vouched for its window. It gave no figures for airtime: its leader was starved of CPU, and its job took 120 s.
The time from the close to a result, and the slowest answers, have not been measured on an idle machine.

## Under faults

`tools/check/run streams` ran for 100 s on each of three seeds, on 2 x 5 boxes. Of 1,049 writes, 145 failed or were broken off, and the broker or its collector was ended 77 times.
All 897 reads of a final result had every row once. Every window ended final, except that in one run a wiped box excused the table with `ack=box`.
