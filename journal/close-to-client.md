# From the close to the client

## The problem

Even without a fault, a window's way from its close to the client's last byte had ten round trips between segments and seven fsyncs. This page is about all of it but the cells' exchange and reduce.

## The steps

A trip is a round trip between segments: 60 ms on field links, where an fsync takes 10 to 100. Bytes are on the busiest segment of the large grid, and are calculated.

| Step | Trips | Fsyncs in a row | Polls and timers | Bytes |
|---|---|---|---|---|
| The spool notices the file | 0 | 0. The file's own is beside the parse | None with inotify, else 20 ms | |
| Parse, broadcast, keepers answer | 0 | 2: the pack and its folder | 30 ms or more for a silent member | 2.1 MB, which is 0.85 s |
| The gatherer takes it to the leader | 0.5 | 0 | None for a segment's last. Up to 50 ms at the leader | 0.3 MB |
| The listing commits | 1, and the rest of the append before it | 1 | | 0.3 MB on a voter's segment |
| The submitter notices | 0 | 0 | 25 ms | |
| The pin commits | 1 | 1 | | 40 kB |
| The leader reads the listings and plans | 0 | 0 | | |
| The cells give their results | 1 | 0 | | |
| Writers are asked, pull, and store on two segments | 3 | 2 | 75 ms for a dead relay | 0.6 MB |
| Most boxes note the job's ID | Beside the last three | | | 0.1 MB |
| The commit | 1 | 1 | | 0.2 MB |
| The client hears | 0.5 | 0 | | |
| It fetches 32 slices: a read, the parts | 3 | 0 | | 0.15 MB on each of 32 |

The box's own witness and the keepers' second confirmation come after the listing, so no job waits for them.

## What each change gained

These are single runs of `xorcast-sim main-job --spools`. The changes were added in the order of the rows, a few at a time, and each is judged by the step that it touches.

- **Fleet:** `--files 15 --meters 4000 --file-gap 3 --faults 12`. Its files are small, and its output has the real size.
- **Ten:** `--segments 10 --files 15 --meters 2000 --file-gap 3 --faults 3% --field-links`.
- **Wide:** `--segments 32 --files 15 --meters 600 --file-gap 2 --faults 3% --threads 4`.
- **Full files:** `--files 4 --faults 12`.

| Change | Measure | Before | After |
|---|---|---|---|
| Writers make a first output once it would take the leader's segment 60 ms, and from four cells on | The output's phase: fleet; ten | 0.70; 1.32 s | 0.49; 0.68 s |
| | The leader's bytes for orders: fleet; ten | 258; 652 kB | 10; 33 kB |
| A notice of a commit waits for the next append, and holds none up | Appends after the close: ten. The run also became 1 s shorter | 2,173 | 1,492 |
| | Appends after the close: full files, in runs of equal length | 1,917 | 1,636 |
| Receipts wait for company, and a segment's last listing for nothing | Batches: full files; ten | 19; 34 | 13; 24 |
| | The pin: full files; ten | 1.20; 1.02 s | 1.15; 0.87 s |
| Keepers are not asked again within 300 ms of their first answer | Those questions: full files | 122 kB | under 7 kB |
| A third more boxes are asked for a small output, and its relay is pinged at once | The output's phase: fleet; ten | 0.49; 0.66 s | 0.28; 0.72 s |
| The output comes in slices | From hearing to the last byte: fleet; ten | 0.15; 0.96 s | 0.09; 0.61 s |
| A listing has what differs in front | Its bytes in a batch of 12, by its test | over 130 | under 105 |
| | The leader's bytes for a window's listings and receipts: wide | 1.80 MB | 1.48 MB |
| A writer asks a second holder once the first straggles | From asking the writers until half the lines are printed: wide | 0.70 s | 0.13 s |
| | The output's phase: wide. One writer was replaced in both | 1.04 s | 0.75 s |

Without the last two changes, the fleet's result came after 1.16 s for 1.61, and ten's last byte after 3.32 s for 4.74. The cells' rounds also changed between the two wide runs.
Real boxes gave the right answers in two windows of `bench --preset fleet`, with four writers, but on a machine too busy to time them.

A second reader (a model) saw that a paused sender could take old answers for fresh ones. So the first answer counts only within 5 s of the put's start. No test shows that.

These were not timed:

- A new leader asked every box which results it holds: 611 kB on 80 x 25. It now asks each segment for digests. A commit goes to its holders by segment too.
- A part whose put began under a second ago is not confirmed again, since a confirmation accepts answers as old. That was 300 ms, and only for the leader's own puts.
- A holder of results is sent the writers' stage beforehand, which saves it a trip.
- A push makes two reads in a row for three, and is urgent at the close, as a spooled file is. A waiting client begins to watch two trips sooner.
- No file waits for a box's survey of the clocks.

## Choices

| Question | Option | Outcome |
|---|---|---|
| Who writes a revision | Writers, as for the first | It could share no frames with the one before. So revisions keep the limit of 400 ms |
| How a client finds its slices | A list of parts and their keepers | Saves one crossing of 32 segments, but costs a read as long as that |
| | Any box serves any slice | Taken. A slice that fails is filled in by `offset`, which older releases serve too |
| What a slice is | A range of bytes | Cuts frames, so the box would fetch twice as much and compress again |
| | Whole parts, as they are stored | Taken |
| A shorter listing | A command of its own | Every new field would have to be added twice |
| | The same command, with blanks | Taken. It is decoded and compared before it is sent |

## Wrong guesses

- That the simulator took the benchmark's way. It pushed its files, with four reads before each parse, and pinned at 2.12 s where a spool pins at 1.20.
- That the round trips were the most of it. On the fleet grid the largest piece was the output, which crossed the leader's segment three times.
- That slow keepers held up the output. They were dead ones that nobody had missed yet, and the next copy was sent 400 ms later.

## Not built

| Idea | Calculated gain |
|---|---|
| Start the job while its pin commits | 0.12 s on field links. The job's ID could be noted only afterwards |
| Several appends in flight to a voter | 0.05 s on field links. Voters would have to put them in order |
| A new leader proposes the batches that it was sent ahead | A trip, if the leader is lost before the last listing. It must know that none was acknowledged |
| One fsync for a new pack | 0.07 s on field links, twice. A pack that a killed process left unsynced would pass for stored |
| The leader reads only each segment's digest at the pin | About 0.1 s with 30,000 listings. The simulator does not charge for that |

On field links the writers' pulls take 0.4 s where 0.15 would do, and the keepers are still asked again after most listings.
