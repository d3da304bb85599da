# Jobs were slow when a third of the datagrams were lost and leaders were struck (partly open)

**Found by.** The outside checks. The script `k14-heavy-loss` of an independent tester (a model), which strikes no leader, did not show it.

**How it showed.** `outages lossy` broke `completes_within_s` 43 times, and 12 times with its disks in memory. Without the loss it passed, on a
machine that was as busy. Storing a small output took seconds, and each new leader began that again.

**Cause.** Bulk for another segment was polled after twice the median wait of such calls. Once most calls meet a loss, that median is made of the
polls' own waits, so it rose to its cap. In the simulator a call of 8 kB took 617 ms at the median and 2.1 s at 90%, against 12 and 170 ms for
control. And a frame's copy left right behind it. The emulator puts both in one datagram, so they were lost together, as in a burst on a real path.

**Fix.** While a box sees losses and its segment has room, such bulk is polled as control is: 117 and 415 ms. A copy for another segment leaves 5 ms
later. The first change left 5 complaints and both left 1, a job of 22 s whose leader was struck four times in 11 s.
Every answer was right in every run.

**Test.** `crates/net/tests/link/cables.rs`: `calls_between_segments_stay_quick_when_a_third_of_the_frames_are_lost` and
`a_burst_of_loss_between_segments_does_not_take_a_frame_and_its_copy`.

**Cost.** More polls on a lossy grid whose segment is idle, within their ration. A lost frame's copy comes 5 ms later. Neither was measured on the
full grid.

**Tried.** Not built: letting a new leader take over an output that its predecessor had begun to store. It would have to confirm the copies, which
under this loss takes most of the time of storing them.

## What was left

The logs of that job were not kept. So the check's grid, loss and faults were put into the simulator (`crates/sim/src/heavy_loss.rs`), where about one job in 1,000 took
over 15 s. The slow ones had lost three to six leaders, and in the slowest [voters waited for a candidate that had given up](voters-wait-for-one-who-gave-up.md). That is mended.

| 120 seeds, about 4,770 jobs | Median | 99% | Slowest | Over 15 s |
|---|---|---|---|---|
| Before | 2.4 s | 9.6 s | 18.8 s | 5 |
| **No wait for a box that canvasses** | 2.4 s | 7.6 s | 12.9 s | 0 |
| That, and a candidate yields to a rival for longer. Not kept | 2.3 s | 7.5 s | 14.7 s | 0 |
| Only the yielding. Not kept | 2.3 s | 7.7 s | 16.4 s | 1 |
| The yielding, and at most 0.5 s of patience with a leader that is down. Not kept, since a leader that stalls needs that second | 2.3 s | 7.6 s | 10.8 s | 0 |

Slow jobs come in runs, and the 5 are from two seeds. So the table shows a gain, and cannot rank the last four rows.

**The rest is open.** Under this loss a failover takes about 1.2 s, and each leader needs some tenths of a second to store the output and commit it. Enough short terms in a row
therefore pass any limit. If every leader is cut off after 0.1 s, 8 of 12 jobs take over 15 s, and none does without the loss. After 0.2 s it is 1 of 12, and after 0.3 s none.
`known_issue_heavy_loss_holds_up_a_job_whose_leaders_are_all_struck_soon` in `crates/sim/tests/heavy_loss.rs` has the first case.
