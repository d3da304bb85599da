# Where the time goes

An independent tester (a model) measured the main job at full size, on the unchanged program of 1f5c3e4b (0.8.0).

## The method

40 virtual machines of 8 cores ran two segments of 25 boxes each, at 20 Mbit/s. The grid of 400 boxes had 16 machines with one segment each, at 200 Mbit/s.
Round trips between machines were about 2 ms. Each box's processor time and disk state were sampled, and the phases are from the debug lines of `job/worker/standing`.
Every final answer was checked, against DuckDB's digest or a reference run. Provisional ones were checked only in the storm.

Other guests took 5% of a usual machine's time, and 50 to 70% of the worst few. Their segments are called *starved* here. That was not planned, but a heat wave does the same.

## The limit

**2.6 s on 2,000 boxes, and 1.7 s on 400.** It is the air that the busiest segment needs after the close, calculated for its last files, the rows that cross to other segments, and the output.
For those, a usual segment was measured to take 2.3 and 1.4 s. Parsing, mapping and reducing took 280 CPU-seconds, or 0.9 s of all cores, so the air is what limits.

## The table

Times are in seconds from the close. Three figures say when half of the segments had finished, when 90% had, and when the last had.

| | 2,000 boxes, 60 faults | The same again | With the leader killed | With files 4 s apart | 400 boxes, 120 GB, 12 faults |
|---|---|---|---|---|---|
| **Final result at a client** | **13.3** | **13.2** | **34.5** | **55.8** | **6.2** |
| Over the limit | 5.1 | 5.1 | 13 | | 3.7 |
| Last files overheard | 1.3, 2.8, 5.1 | 1.4, 1.8, 5.3 | 1.3, 2.4, 20.2 | 1.5, 3.3, 8.8 | 1.2, 1.9, 3.2 |
| Last files listed | 3.2, 5.4, 9.2 | 3.6, 4.2, 9.4 | 3.1, 4.9, 26.3 | 3.9, 5.5, 33.7 | 1.4, 2.3, 3.6 |
| Pin of the first job; of the final one | 9.2 | 5.0; 9.4 | 20.1; 25.9 | 20.6; 33.5 | 3.5 |
| First job: rows at the crews | 10.2, 10.5, 11.3 | 7.2, 7.7, 9.5 | 24.4, 25.9, 29.6 | 37.4, 40.0, 49.7 | 3.8, 4.6, 5.0 |
| First job: reduced | 10.4, 10.7, 12.1 | 7.3, 8.1, 10.8 | 24.6, 26.2, 31.0 | 38.1, 42.8, 50.4 | 4.5, 5.7, 5.8 |
| Length of the output | 1.0 | 0.7 | 0.6 | 1.8 | 0.3 |
| Up to the 90%: a usual machine is idle | 67% | 63% | 78% | 73% | 61% |
| Up to the 90%: a mean box computes, of one core | 4% | 4% | 2% | 4% | 12% |
| Up to the 90%: it has a thread on the disk | 2% | 1% | 1% | 0% | 2% |
| Air up to the result: a usual segment; the busiest | 3.1; 7.2 | 3.1; 7.0 | 4.0; 17.9 | 14.1; 45.0 | 1.5; 2.1 |
| Air of control on the leader's segment | 2.8 | 3.8 | 2.4 | 11.9 | 0.1 |
| CPU-seconds of all boxes | 967 | 884 | 1,402 | 3,038 | 269 |
| Time that the last segment's machine lost to other guests | 58% | 57% | 72% | 50% | 52% |

One more window like the first took 48 s. Two more on 400 boxes, with the leader struck, took 6.7 s each.

## Why the last were last, and what the rest waited for

1. In every window the last segments were the starved ones. The planned faults hardly show. A starved segment also carried two to four times the usual air, in control, pulls and repair.
2. After the close, parsing, mapping and reducing are only a third of a box's processor time. The link's thread takes 40%, and the main thread 25%.
3. A usual segment has its files at 1.3 s, and waits until 3.2 s for the log to list them. On 400 boxes that wait is 0.2 s. The leader's one thread was busy for 2.4 s of the first five.
4. Even a late pin is followed by 4 s. Every crew must hear from the late segment, and the output starts only then.
5. Four of five windows on 2,000 boxes had a provisional job, behind which the final one was suspended for up to 18 s.

So the machines mostly wait, and it is the coordination that has to change.

## Past the ordinary window, on 2,000 boxes

| Case | Outcome |
|---|---|
| Field links, and no fault | 17.8 s. The first job was pinned at 3.0 s, without over 1,000 sound boxes whose receipts were queued |
| A storm with 13 segments cut off or dark, the leader's among them, and one lossy | Results for the rest after 20.8 and 14.9 s, with up to five jobs a window. Live figures took up to 27 s, and 6.4 s on an island. The next window took 24.1 s, and all was final 55 s after the storm |
| A job by hand over one window, with the plain shuffle | No result in five minutes. Four leaders each began it anew, and 500 boxes lost the log for a while |
| All 30,000 files pushed through the API at once | The log listed nothing after the first 12 s, and a minute later every client failed |
