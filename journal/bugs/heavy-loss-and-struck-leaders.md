# Jobs were slow when a third of the datagrams were lost and leaders were struck

**Found by.** The outside checks. A tester's `k14-heavy-loss`, which strikes no leader, did not show it.

**How it showed.** `outages lossy` broke `completes_within_s` 43 times, and 12 times with its disks in memory. Without the loss it passed, on a
machine that was as busy. Storing a small output took seconds, and each new leader began that again.

**Cause.** Bulk for another segment was polled after twice the median wait of such calls. Once most calls meet a loss, that median is made of the
polls' own waits, so it rose to its cap. In the simulator a call of 8 kB took 617 ms at the median and 2.1 s at 90%, against 12 and 170 ms for
control. And a frame's copy left right behind it. The emulator puts both in one datagram, so they were lost together, as in a burst on a real path.

**Fix.** While a box sees losses and its segment has room, such bulk is polled as control is: 117 and 415 ms. A copy for another segment leaves 5 ms
later. **This is not a whole fix.** The first change left 5 complaints and both left 1, a job of 22 s whose leader was struck four times in 11 s.
Every answer was right in every run.

**Test.** `crates/net/tests/link/cables.rs`: `calls_between_segments_stay_quick_when_a_third_of_the_frames_are_lost` and
`a_burst_of_loss_between_segments_does_not_take_a_frame_and_its_copy`.
What is left shows only in `outages lossy`. A simulated grid whose leaders were cut off one after another under that loss ended its job in time.

**Cost.** More polls on a lossy grid whose segment is idle, within their ration. A lost frame's copy comes 5 ms later. Neither was measured on the
full grid.

**Tried.** Not built: letting a new leader take over an output that its predecessor had begun to store. It would have to confirm the copies, which
under this loss takes most of the time of storing them.
