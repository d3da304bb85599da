# Rounds without a barrier

## The problem

[On 2,000 boxes](large-grid.md) the first round took over 16 s and was ended, and no later one finished. That run's logs do not say where the time went. Reading the code showed five ways in which lateness made work:

| What was late | What it cost |
|---|---|
| One segment's layers | No crew reduced, and the leader began no further round |
| The leader's wait, which it then dropped | Every wave, import and reduce under way was aborted with its call |
| The charter, 67 kB on 40 segments and twice that on 80 | The leader sent it to each: 2.7 MB on 40 segments in the simulator, so over 4 s of its air on 80. Meanwhile each segment that had it asked each that lacked it every 50 ms |
| An answer for layers | After 1 s its box was pinged, and up to two more were asked for the same rows |
| A round, by about seven files | Rows no longer came along with the answers. Each of 2,000 owners pulled from each of 79 segments |

## The design

- **A round outlasts its order.** The delegate's work belongs to the charter. Rounds of one crew take turns, the newest of those that wait does the work of all. A job's order ends any, and so does one that leaves out a segment.
- **A crew takes what others have.** Once half of the segments' layers have come, it waits a quarter as long again and 2 s. Then it reduces with what it had of the rest, whose layers keep coming.
  The bundle names that input, so the job does the difference as it would for a late file. The leader leaves slow segments by the same rule.
- **A round asks each segment once,** and never hedges. A box that lacks the charter or the layer holds the question for up to 5 s.
- **The charter goes down a tree,** three segments from each.
- **Rows come along by the size of one delivery,** not of the round.

Each has a test in `crates/job/tests/waves`. With one of five segments 30 s slow, a round took 30 s, and now takes under 10. The leader serves the charter 3 times on 16 segments, where it did 16 times.
A round of 13 files a box makes the 20 calls between five segments that a round of one does. What each gains in seconds on 80 segments was not measured: the simulator needs 11 GB for 20 segments and 15 files.

## On 2,000 real boxes

With these changes, and those to the link, the log and the cut-off, the grid no longer collapsed. But the result took 26.6 s, and the rounds were much of the cause:

- After the first round none came for 61 s, since a window that starts in 1970 only halved the time to its close. The next two took 22 s each, and the largest segment never caught up. A round now follows each delivery unless time is plentiful.
- Crews waited three times as long as half of the segments took, and the leader three times as long as half of the crews. That is still a barrier, and both now wait a quarter longer.
- A round was skipped if the last had taken longer than the time that was left. As a round now outlasts the close, half of that time is enough.

Plain exchange took as much air as the ingest, though only a tenth of the rows cross. Each takes the air three times: out, in, and the multicast. That leaves about 18 bytes a row, where a file's broadcast has 5.
On 80 segments nearly every such row is a run of its own with its meter's name, and a frame has about ten. This is calculated from the totals, and not mended.

## Ways that lost

| Way | Why not |
|---|---|
| Cells start their own rounds | They would cut what they have overheard, and one unlisted file would cost its layer again. A cell that asks a moment too early lags a round. As a clock the leader now holds nobody up, and a lost one delays only the next round |
| One standing question to each other segment | The link polls every open call, so 6,320 of them would never be quiet |
| Short marks in place of the digests in a round's order | An order names every segment in 18 bytes. With six rounds that is 0.8 MB a window on 80 segments, and 20 MB on 400. It was calculated, and not built |

## Wrong guesses

**That work which outlasts its order is harmless.** A round that was dropped before it reached some segment kept asking that one for a layer that was never cut, and the job waited two minutes for its turn to ask.
A seed of rounds that are cut short found it. Hence the single question, which a segment also answers once it has its last layer.

**That a round could wait for its next step to end.** Its owners went on pulling from a segment that had been left out. That showed in `main-job --segments 8 --files 10 --hiccups 10 --cores 0.16 --faults 3% --threads 2`, which had no result after 120 s.
A segment stalled for a second and seemed down, so other cells had its layer rebuilt from shards. Those 42,000 reads kept it down. [A stalled segment is now waited for](stalled-segments.md).
That was at cbabe50a. With the mend and other changes the same run takes 5.7 s, but its events differ before the stall and no rebuild holds it up, so it proves nothing.
On a grid so narrow that owners pull for themselves, a segment that names its layers and then fails also still holds up the others' round.

**That a newer round should end an older one.** A cell that is slower than the rounds would then never reduce.
