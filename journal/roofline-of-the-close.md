# The roofline from the close to the result

## The problem

On 100 simulated boxes with 12 faults the result came 2.3 s after the close, for a target of 1.8. It was not known which resource sets that time.

## The floors

A segment has 2.5 MB a second, and a box a third of a core. On field links a trip between segments takes 60 ms, and an fsync 10 to 100. Air is that of the busiest segment, from the simulator's tables.

| Step | Air: 4 x 25; 20 x 25 | One box's processor | Trips | Fsyncs in a row |
|---|---|---|---|---|
| The last files are stored | 0.85; 1.0 s | 0.1 s | 0 | 2 |
| They are listed, and the job is pinned | Control | | 2.5, beside the next two steps | 2, likewise |
| Rows go out and come in | 0.28; 0.44 s | | 1 | |
| Those that came in are multicast | 0.14; 0.26 s | | | |
| Owners reduce four minutes | | 0.06 s | | |
| A stand-in does that again | 0.07; 0 s | 0.06 s, after 0.09 s to notice | 1; 0 | |
| The output is pulled, printed and stored | 0.15 s | 0.02 s | 3 | 2 |
| The commit, and the client hears | | | 1.5 | 1 |
| Control, all along | 0.41; 0.54 s | | | |
| **In all** | **1.9; 2.4 s** | **0.25 s** | **6.5, or 0.4 s** | **5, or 0.3 s** |
| The result came after | 2.2; 2.7 s | | | |

**The air sets the time.** It is busy for 87% of it. So 1.8 s needs fewer bytes, and no reordering gives it. Without control and the multicast the floor would be 1.35 s.
With the leader struck on field links, the election ends at 2.2 to 2.8 s. The pin, the orders, the output and the commit then take a second, so 3 s needs the output to be stored before the pin.

## What each change gained

Runs are of `xorcast-sim main-job --spools`, and every answer was checked. Times are from the close to the result.

| Change | Run | Before | After |
|---|---|---|---|
| Only the last quarter of an owner's pulls have their servers pinged | `--segments 12 --threads 3 --files 6 --file-gap 5 --faults 3% --strike-leader --field-links`, one seed | 13.6 s | 4.6 s |
| | The same: pings on the busiest segment | 6.9 MB | under 1 MB |
| At the close, rows come along for the whole crew if that takes under 0.3 s of air | `--files 8 --file-gap 4 --faults 12`, five seeds: median; worst | 2.33; 2.42 s | 2.19; 2.26 s |
| A slow owner has 50 ms of grace, for 100 | Not timed by itself. In a trace its stand-in starts after 0.14 to 0.18 s | | |
| Each writer has another far segment | `--segments 40 --files 15 --meters 100 --file-gap 1`, one seed: the output's phase | 0.44 s | 0.31 s |
| | The same with `--segments 24 --boxes 14 --meters 150` | 0.27 s | 0.25 s |
| Another segment speaks for a dark one | `--segments 6 --boxes 8 --files 6 --file-gap 5 --deadline 15 --leave-out 16%`, pushed: bytes shuffled, against 14.6 MB in a calm window | 38.9 MB | 26.3 MB |
| | The same: the result | 9.2 s | 9.0 s |

The first row was a collapse. Each owner pinged the server of every pull that took longer than its estimate. Once the air was full that was all of them, and the pings kept it full.
The build after it also had the first option below, which only adds stand-ins.

Two changes came from [2,000 real boxes](large-grid.md). They have unit tests, and no run was timed that has their causes:

- The grace ended while 3 of 2,000 files were on their way, and the final job waited 16 s behind the provisional one. The leader now asks those boxes whether they are storing anything. To wait for every file that a receipt names would cost a window 30 s whenever a collector has lost one.
- On one busy segment, a dozen sound owners had a stand-in. Now three have one at a time, until three quarters have answered. In a calm window those have answered before any ping is overdue.

## Where it stands

These are five new seeds, 11 to 15, of `--files 8 --file-gap 8 --faults 12`. Before is d7ee9db5. After also has that day's changes to the log, the link and the rounds. **All three targets are missed.**

| | Before: median; worst | After | Target |
|---|---|---|---|
| Random faults | 2.76; 4.55 s | 2.26; 4.51 s | 1.8 s |
| `--strike-leader` | 2.76; 3.54 s | 2.27; 3.42 s | 2 s |
| That with `--field-links` | 4.57; 4.72 s | 3.53; 5.67 s | 3 s |

- The 4.5 s are a leader with a tenth of its processor. It keeps the lead, and makes the output itself in 1.65 s.
- The 3.4 s are seed 14, which took 2.8 before. One crew's rows came 1.5 s late, which is how long a box waits for a file that it has not overheard. That cause is a guess.
- The 5.67 s are seed 12, which took 3.3 before. The new leader planned for 0.43 s and made the output in 2.41, so it was probably one of the slow boxes. Writers would spare a slow leader that.

None of this was timed on real processes, as the machine was too busy, nor on 80 simulated segments.

## One late box held up every reduce

`--segments 80 --files 3 --file-gap 6 --cores 0.16 --faults 3%` took 4.5 s, and its orders 1.76 s, like those of 2,000 real boxes. Hardly a row was reduced before the pin. Each crew waits for every segment's last layer, and each segment waited for its last box.
On the real grid two or three files of 2,000 came seconds after the rest.

A segment now waits for the last eighth of its boxes only a quarter longer than the rest took, and 0.1 s. A late file becomes a layer of the job, which reduces only what that touches. The job lets a reduce that is under way finish first, for up to 0.5 s.

| Run | Before | After |
|---|---|---|
| `--files 5 --file-gap 5 --faults 12`, seeds 31 to 35: median; worst | 2.16; 2.35 s | 2.17; 2.20 s |
| That with `--late-by 2` | 3.01; 3.51 s | 2.45; 2.97 s |
| Its CPU after the close | 15.7 s | 16.9 s |
| That with `--strike-leader --field-links`, and no late box | 3.50; 6.12 s | 3.49; 6.07 s |
| `--segments 24 --files 5 --file-gap 5 --cores 0.16 --faults 3%`, one seed | 3.05 s | 3.14 s |
| That with `--late-by 2` | 3.27 s | 3.06 s |
| `--segments 16 --files 5 --file-gap 4 --cores 0.16 --faults 8% --late-by 8`: the provisional result | 4.51 s | 3.31 s |

So it gains only where a box is late, and then some slots are reduced twice. If the late file comes long before the pin, as during an election, the job has that difference to do where it had nothing. One seed lost 0.35 s.
The 6 s are a slow box that was elected. It was not timed on real processes.

Without a late box, the largest segment's air still sets the time. On 80 segments, the busiest has 2.95 s of rows. Control is 1.33 s of the leader's segment: 0.65 s is the log's, 0.14 s pings, 0.12 s orders and 0.04 s updates.

## What did not help

| Tried | Outcome |
|---|---|
| Judge an owner against the third quartile of its cell, and not against the slowest that has answered | On field links 14 sound owners got a stand-in, as they waited for a full segment |
| Replace a stand-in that takes three times as long as the owners | It was waiting for the air, and so were its two successors |
| Ping all owners while the rows are imported | 2.29 and 2.11 s, for 2.17 and 2.08 |
| One importer for each other segment of four, so that a dead one costs a third | 2.66, 2.08 and 2.51 s, for 2.69, 2.06 and 2.41 |
| Rows come along in every round, so that no stand-in asks another segment | 0.02 s sooner, for 80% more plain air in the window |
| Ping a server only once it is the last of three | With two of them dead, the owner waited for the roll call: 2.75 s |

## Wrong guesses

- That a faulty owner is noticed late. Its neighbours notice it in 0.09 s. It was the far servers of pulls, which take 0.25 to 0.6 s to notice on a full segment.
- That the reduce is long. With its rows in hand an owner takes 60 ms.
- That a keeper's silence was harmless where nothing is given up on it. A silent keeper counted as lacking its pack, so its objects were read and checked every 3 s, on boxes that were already late.

## Not built

| Idea | Gain |
|---|---|
| Writers work ahead of the pin | Up to 0.4 s on field links, if the leader is struck. Some box would have to gather all crews' summaries in its place |
| The job reads only each segment's digest | On 2,000 real boxes, 0.3 s pass between the pin and the orders. It counts only if the cells are done by then |
| A relay passes an output on as it comes | 64 ms on the large grid, by calculation |
| One multicast for all of a crew's updates | 30 ms of air with 80 segments, by calculation |
| Compress the rows that cross | Perhaps a sixth of them, as each share's frame repeats the layout. That is a guess from the format, and the simulator's rows cannot show it |
| Leave a listing out of the order, for a segment that has worked ahead | About 40 ms of the leader's air on 80 segments. The late segments would pay a round trip |
