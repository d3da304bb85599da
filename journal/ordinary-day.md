# The ordinary day

On an ordinary day a dozen boxes are faulty all through ingest, not only during the job, and other jobs are running when
a window closes. The target is 18 s from the close to a provisional result, of which 3 s are grace.

## What made the worst windows slow

`xorcast bench --preset ordinary-day --repeats 3`, three times at commit c5f32f4, on the quarter grid and one quiet
machine of 32 cores. The nine windows took 11.2, 11.2, 11.8, 12.2, 13.4, 13.6, 14.4, 16.1 and 19.3 s.

The first guess was the slow boxes, which never mark a window in time, so that the grace is nearly always spent. That is
3 s of every window, the good ones too. The worst window's timeline showed something else: after a box was slowed in
mid-job, healthy boxes were called stragglers, and the last small wave then took 4.3 s to reduce.

A task that waits for a holder asks another after 0.5 s. If any batch of that holder's part had no other holder, it
waited 4 s, since a rebuild from shards is dear. With r=5 and faults that begin after ingest, such a batch is rare. But a
box that was away during ingest holds nothing of those files, even once it is back, and a day's faults add up in a
cell. The wait now grows with the number of batches to rebuild. The timeline does not show pulls, so the cause was
inferred, and then reproduced in the simulator: two dead boxes and a stalled one, at r=3, took 4.5 s before the change
and 1.0 s after it.

Slow boxes also came back from the bench just in time for the last wave, where nothing hides the wait for them. A
second offence now lasts four times as long. That was not measured by itself.

None of the nine windows had a slow leader, but with three slow boxes in a hundred, about three windows a day will.
One segment of 25, 7 of the 15 minutes, three runs each on a heavily loaded machine:

| At a tenth of its speed | Seconds |
|---|---|
| No box | 2.4 to 3.6 |
| A box that does not lead | 2.8 to 6.1 |
| The leader | 7.9 to 13.3 |

Such a leader still wins its heartbeats. It now notices that its own timers fire late, and hands over if most of five
other voters' do not. Without that question, a grid that is overloaded everywhere would change its leader all the time.

At commit e83e444, on the same kind of machine and a seed that had not been used, three runs of four windows took 9.5,
9.8, 9.8, 10.4, 10.5, 11.0, 11.2, 11.4, 11.5, 12.0, 13.4 and 13.6 s. The job itself and the link had become faster in
between, so the gain is not all from these changes. No leader handed over in those runs, so that change has a test but
no timing. Windows lasted 60 s, and each run's last window, which no further ingest follows, was its quickest.

## Making way for a window

At commit 2546dfb every other job was stopped for a window's first result and begun again, so one that needed more than a
window never ended. These were weighed by argument.

| Option | Why not |
|---|---|
| Let both run | The memory is not there, and the slot would depend on the analyst's SQL |
| Keep only finished tasks, as a new coordinator does | An aggregate over a day spends nearly all its time mapping, before any task ends. Earlier stages are lost too |
| Keep everything in memory | The scheduled job would spill, and wear the flash in every window |
| Give other jobs a small budget from the start | Each rerun for a final result would spill, though few are ever suspended |

So the coordinator stays alive with its finished stages, and the boxes keep their finished tasks. A stage keeps its map
output if the box then holds at most an eighth of its budget. Otherwise it loses that output once, and goes on with a
small budget and the disk. In the simulator, with turns shorter than the map, the job ends; with the map output dropped
at each suspension, it does not.

One call of the map, on up to 4 MiB, cannot be interrupted, and its result is lost. With windows of 6 s, one thread a box
and a regular expression on every row, that was about as long as a window: scheduled results came seconds late, and a
job of 24 s took 400 s. Against a window of 900 s it is too little to be worth code.
With windows of 15 s the same job took 36 s, and one of 29 s took 42 s. Both gave the same bytes as alone, and the largest
box was resident with 419 MiB. That is one run, on seven boxes of a loaded machine.

### A task that is longer than a window

A task under way is lost at a suspension, so one that needed more than a window never ended.

| Option, weighed by argument | Verdict |
|---|---|
| Pause the reduce | No. It would hold its thread and its memory all the same |
| Let every task go on | No. A job with long tasks on all threads would cost the window its slot |
| Cut the task up | It is one key. Only some queries could be cut further |
| Let one go on in each box, if the box has a second thread | Chosen (29fdeb2) |

Only a task that has taken most of the time since the last suspension goes on, so an ordinary job leaves the whole box to
the window. Its result waits on its box, and the next resumption adopts it, as a new coordinator would. Until then the
job's other boxes repeat the task in vain.

On 4 boxes of 2 threads with windows of 3 s, a query with one long task took 17 s alone and 19 s among the windows, with the
same bytes. 0.2.0 had no result after 70 s. That is one run each, on a loaded machine. The scheduled jobs beside it took up
to 6.2 s, against 3.1 s with 0.2.0. The likely cause is that a cancelled copy of the task ends only at its next batch, and
holds the second thread until then.

## A pause that set the time back

At 207e769, two windows of a run never became final, although all their files were listed. One box had not marked them, and its
spool was empty. Its log had one line: on waking from a pause of 72 s, it had found its clock to be 72 s ahead of the others'.
It had been paused between asking for the time and reading the answers. The timeout did not catch that, because the answers were
there when it woke. By the time that it then believed, two end markers came before their windows' close. A marker could reach no
further than the present, so they were used up and marked nothing.

On a real grid the next window's mark would have mended that 15 minutes later, which is also why no soak run showed it. The
benchmark has a table for each window, and so no next mark. A collector whose clock is 3 s ahead would have met the same at every window.

| Option | Verdict |
|---|---|
| Ignore an answer that took over a second by the box's own clock | Chosen (2964bac). It removes this cause |
| Leave an early marker in the folder until the close | Not built. Whatever is left in the folder holds marks back, so one marker for next year would stop them all |
| Remember an early marker, and count it at the close | Built (2964bac), and taken out again. It looked harmless, but a mark ends all earlier windows too. [The outside check](outside-checks.md#early-markers) wrote a marker in advance, and got a final result that lacked readings. A late result is the lesser evil |

With the same seed, the four windows took 8.0 to 10.0 s at 2964bac and 9.1 to 11.5 s at 7cfdc30, and all became final.
