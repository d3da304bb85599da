# Writers beside the crews

## The problem

On 2,000 boxes the output took 0.6 to 1.8 s, and began only when every crew had reduced. The simulator gave 0.3 s on 48 segments with no fault, so most of it was tail.
In one real window half of the crews had their results 1.1 s before the last. Then the leader chose 32 writers by turn, whatever their segments had just shown, and all 32 asked every crew. Two writers had to be replaced.

## What settles before the pin

The first idea was to store parts ahead of the pin, name them by content, and make only the changed ones again. These are the lines of the main job's output that the last files touch, on 12 x 25 boxes with 27,000 lines. Three segments were counted, and agree.

| What is late | Lines | Of 32 ranges | Of 256 |
|---|---|---|---|
| One segment | 13% | 32 | 256 |
| Its box that touches fewest | 3% | 32 | 241 to 246 |

A box hears some meters of most feeders, and the output is sorted by feeder. **So no part settles while any file is out.** Storing ahead pays only if the crews have guessed the whole input, and the pin is later still.
That takes a struck leader. With `main-job --segments 12 --files 4 --file-gap 6 --spools --cores 0.16 --faults 3% --strike-leader`, one seed, the pin came at 1.93 s and the last reduce at 2.27. On field links they came at 2.77 and 2.63 s.
By calculation it would gain 0.4 s in the second case and nothing in the first. Each wrong guess would cost a whole output's air just before the right one needs it. It was not built, and nothing is stored that a job has not asked for.

## The design

The crews' reports come over a second or so. The leader uses that time, and their order.

| Rule | Why |
|---|---|
| Writers are the first delegates to report, once half have and there are enough | They have just proved that they live and have processor time. Boxes that were chosen before the close would often be faulty or starved by now |
| Splitters come from those crews' samples, and from the last round's for the others | A crew's keys may be neighbours in the output. A new leader has no such samples, and waits for seven eighths, or until the rest lag |
| Writers fetch what has been reported, and again whenever half of the rest has come | After the last crew only its own rows are left. The last request names every bundle by its digest, and it alone decides what a part holds |
| A crew lags if it takes a quarter longer than three quarters did, and 0.25 s. A quick box fetches its bundle once, and serves all writers | A starved box would plan, map and answer 32 times |
| Each part's far copies go through another quick delegate, on a segment that has no writer if there are enough | The relay was a random box of a fixed segment |
| A writer that takes a quarter longer than most gets a stand-in on another quick segment, and every wait for one ends | One that answered pings was waited for without end |
| The header is in the first part | It was an object of its own, put by the leader |

The client asks for its last slices by a second route, once they have taken twice as long as the rest. Only a unit test shows that.

## What it gained

These are seconds of the output's phase in `main-job --spools --cores 0.16 --files 15`, with one figure for each seed. Every answer was checked. The rules were not timed apart.

| Run | Before | After |
|---|---|---|
| 16 x 16, 3% faults, two segments at 15% of their share | 0.80, 0.81, 0.87 | 0.23, 0.24, 0.32 |
| The same at 10% | 1.28 | 0.24 |
| 4 x 25, 12 faults | 0.40, 0.50, 0.59 | 0.26, 0.26, 0.28 |
| 10 x 20, a storm takes two segments with the leader | 0.33, 0.40 | 0.25, 0.26 |
| 10 x 20 on field links, 3% faults and the leader | 0.73, 0.96 | 0.76, 0.86 |
| 48 x 16, all crews done before the pin, no fault | 0.30 | 0.31 |
| The same with 3% faults, which fall while it writes | 0.31, 0.79, 0.93 | 0.25, 0.67, 0.80 |
| 12 x 20, likewise | 0.26 to 0.30 | 0.28 to 0.29, and 0.49 |

The first two rows' "before" also had an unfinished change to the exchange, so only this phase can be compared there. These "after" runs judged a writer by 1.5 times and 0.1 s. With today's 1.25 and 0.05, beside other changes, four runs had no needless stand-in: 0.67 and 0.94 s on field links, and 0.26 and 0.28 on 12 x 20.
So it gains where crews finish apart, and nothing where they all answer at once. A box that fails during the write still costs 0.2 to 0.5 s.

On 12 x 25 real boxes, with an output of only 7,200 lines, single windows gave 0.15 s for 0.2, and 0.35 s for 0.4 with two segments starved. In the second, 0.22 s went to the one fetch from a starved delegate.

## Wrong guesses

- That a crew which is 0.1 s late is on a bad segment. One faulty box does that, and a grid of five segments then had four writers.
- That the leader's planning and the pulls were most of it. Without a fault, half is the put, which waits for the air: a part crosses its writer's segment twice and its partner's twice.

## Not built

| Idea | Calculated gain on the large grid |
|---|---|
| A writer sends to its relay first, and multicasts while that passes it on | 60 ms |
| A delegate that lags sends its bundle with its report | One request to a starved box |
| Twice as many writers | Up to 80 ms, which the longer commit would take back |
| Writers for a small final result that follows a provisional one | None there. On 10 x 20 the leader took 0.75 s over it, but later revisions share its frames |
