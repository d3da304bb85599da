# 2,000 boxes under a job by hand, a push of all files, and overload

## The questions

With 0.8.0 a job by hand never ended on 2,000 boxes, and a push of all 30,000 files stalled the log. Their causes were mended on grids of up to 300 boxes.
But the calls of such a job grow with the square of the segments, and the listings of a push all meet at one leader, so one machine cannot show whether that was all.

1. Does a push of all files end, and in what time? Does a leader change?
2. The same for a job by hand over that window, with the plain shuffle and the coded one.
3. With files 4 s apart, how long after the last does the window become final?

Each takes 40 machines of 8 cores. Fewer cores would measure only their lack.

## The answers

They are of 1fcf9285, with the input of [the starved segments](starved-segments.md) and DuckDB's digest, which every result had. Five crates that no row passes through were optimized for size.
`xorcast ingest` pushed each box's 15 files and its receipt, all 2,000 at once. `xorcast submit` ran each job, and its time includes fetching 16 MB.

| | Seconds | 0.8.0 | Target | Changes of leader without a fault |
|---|---|---|---|---|
| A push of all 30,000 files, to the last acknowledgement | 30, 28 | No progress | 60 | 0 |
| A job by hand, plain | 46 | None in five minutes | 60 | 0 |
| The same, coded | 30 | | 60 | 0 |
| Coded, with the leader killed 4 to 20 s into it and 13 other boxes killed or paused | 42, 38, 33, 33, 37, 36, **and once no result in 150** | | | |
| The same after a restart of all boxes, so with one copy of the input | 114 | | | |
| Coded, submitted by 40 clients at once | **95, and 35 clients gave up** | | 60 | **1** |
| Files 4 s apart, with 60 faults: from the close to the final result, in one window | 7.7 | 55.8 | 30 | 0 |

The largest box had 461 MiB.

- The job that had no result came just after 39 clients had fetched another's output, and [their abandoned downloads](bugs/abandoned-downloads-fill-the-keepers.md) held it up. Its logs were deleted unread, so that was found only in the next runs.
- With one copy, a wave takes over 20 s. The successor waited 33 s for its predecessor's tasks, and could adopt only 339 of them.
- [The 40 clients](bugs/crowd-of-submitters-unseats-the-leader.md) were a new bug. Clients that only wait for a job cost the leader's segment a fifth of its air, and the job nothing.
- When 39 clients fetched the 16 MB at once, three gave up, and the others took up to 50 s.

## Wrong guesses

The job without a result was put down to the timing of its faults, and then to copies that had left memory. Seven tries went into those.

The imports of a wave are refused above 8 MiB, and each task then pulls from 79 cells. That looked like the cause of 0.8.0's failure, and was going to be rewritten. But the job ends within twice its air with those pulls, so they were left alone.

## The questions after the fixes

Waits now end by whether their work moves, and the leader examines itself. Either may take a crowded host for a hung one, which only the large grid can show.

4. Do 40 clients get their job, with one leader? Does the job without a result come again, in the same order of runs?
5. Does a schedule's window still take one job, with the leader struck, and as long as before?

At 21d1490a, on other machines and with every answer right:

| | Seconds | Changes of leader without a fault |
|---|---|---|
| The push | 29 | 0 |
| 40 clients submit one job, and fetch it | 42 to 84. **Nine gave up on the download** | 0 |
| The next job, with the leader killed and 13 other faults | **No result in 100** | 0 |
| Files 4 s apart, with 60 faults, and the leader among them in the second window. Each had one job | 6.4, 5.9, 5.8 | 0 |

Other guests took up to 45% of a machine in the last row, whose largest box had 410 MiB. The logs of the third row showed its cause, which leaves one question:

6. With downloads that end, does that job?

It does. At e1d34b8c the push took 28 s, and all 40 clients had the right answer after 38 to 68 s, with one leader. The next job, with the leader killed and 13 other faults, took 39 s. The largest box had 387 MiB.
That job began 115 s after the clients, so 47 s after the last had ended. The one that failed began within seconds of the last, but its segments were still full two minutes later.

## The questions for the last code

Since those runs, a late file waits for a box to keep word of it, a client tries a box's disk, and a late box is taken in without waiting for the reruns' share. Each could cost more with 2,000 boxes than one machine shows.

7. Where does a window's time go now, with the leader struck and with segments starved?
8. Does a storm on field links still give its results in time? The last one ran before waits ended by motion.
9. Do the push and the job by hand still take under a minute, with one leader?

These ran at 01068ab4, on other machines again, with the same input and every answer right. The limit is counted as [before](starved-segments.md#the-answer). Three figures say when half of the segments had finished, when 90% had, and when the last had.

| Seconds from the close, with 60 faults | Window 1 | 2: leader struck | 3: two starved |
|---|---|---|---|
| **Final result at a client** | **8.0** | **8.0** | **11.3** |
| The limit; times that | 2.7; 3.0 | 2.7; 2.9 | 2.8; 4.1 |
| Last files overheard | 1.3, 2.8, 4.4 | 1.3, 2.2, 4.9 | 1.3, 2.3, 6.7 |
| Acknowledged | 4.8, 4.9, 5.1 | 4.2, 4.3, 5.7 | 1.7, 2.3, 7.6 |
| Pin; half have their order | 4.9; 5.6 | 5.5; 5.9 | 6.6; 6.8 |
| Reduced | 6.0, 6.3, 7.0 | 6.5, 6.9, 7.2 | 7.1, 7.4, 10.4 |
| Length of the output | 0.41 | 0.42 | 0.60 |
| Up to the 90%: a usual machine is idle | 58% | 63% | 70% |
| A mean box computes, of one core; is on disk | 5%; 2% | 4%; 2% | 4%; 1% |
| A usual segment sends | 38% | 35% | 33% |
| Air: a usual segment; the busiest | 2.6; 3.7 | 2.5; 3.4 | 2.7; 4.1 |
| Stolen from the machine with the last files | 50% | 55% | 28%, and starved |
| The last crew's segment | 50 | 53 | That starved one |

Each window had one job, no leader changed without a fault, all boxes used up to 647 CPU-seconds, and the largest had 431 MiB.

- **The third is the worst window of 0.9.0, and the aim of 5.2 s is still missed in all.** Its starved segment was on a machine that also lost 28%. It reduced twice, and the second time took it until 10.4 s.
- In the first, a usual segment waited 3.5 s for its listing, where it had waited 0.5 to 1.2. The leader's machine had lost 49%, and its main thread waited 3.7 s for a core while it ran for 1.5. The second began with that leader too.
- Three windows on other machines cannot show whether the code has become slower. Its processor time and its air are as before.

The push took 43 s, where it had taken 28 to 30, and all but three machines ended at 36 or 37 s. Why was not looked into: the machines differ, and each client now has its box's disk tried.
The job by hand took 32 s, or 48 with the plain shuffle. There was one leader throughout, and the largest box had 408 MiB.

**The storm missed its target in both windows,** where [the last one](starved-segments.md#the-answer) had met it. It had input of a new seed, and other guests took up to 53% of a machine, against 30% then.

| Seconds from the close | Before | The storm's first window | Its second | After |
|---|---|---|---|---|
| A result with all spared segments | 7.6 | **None in its slot** | **47** | 9.9 |
| Jobs | 1 | 4 | 3 | 1 |
| Live figures | 16.6 | 11.6 | None with all | 15.6 |

Every answer was right. On an island live figures took up to 8.7 s, all was final 42 s after the storm, and no leader changed without a fault. [The bug's file](bugs/sound-segments-left-out-in-a-storm.md) has what the leader's log showed.
