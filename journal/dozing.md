# Dozing through multicast

**Chosen:** while multicast flows, a box leaves most of it in the socket for up to 20 ms, and every frame carries the time when it arrived.
That halves the link's time on plain multicast at 20 Mbit/s. **In a window of the main job it saves only 35%, so the aim of half is missed.**

## The problem

On 2,000 boxes the link's thread took about 180 ms of each box between the close and the result, for 7 MB heard. The cipher needs 0.75 ns a byte, or 5 ms.
A profile of the fleet grid had the cipher at 3.5%, a third of the time in going to sleep and waking, and the rest spread flat over code that ran with cold caches.
At 20 Mbit/s a slot holds two or three frames, and each has a claim that all hear. So in simulation a box that only listened woke 740 times a second, and each wake cost a real one about 50 µs.

**The floor** for one window of the fleet grid, in which a box hears 33 MB in 45,000 frames: 25 ms for the cipher, and about 2 µs a frame for the kernel's copy and the protocol, or 115 ms in all (calculated).
That would need a box to wake only a few times a second. But it also serves 1,400 calls, and gets as many replies. Each call wakes it for the request and again for the handler's reply.

## Options

| Option | Outcome |
|---|---|
| Receive in batches, GRO | The drivers already read all that waits. There were two frames to a batch |
| Sleep for a few milliseconds after each wake | Not built. It delays the log's calls just as much |
| The emulator holds frames back | Not built. Real UDP would gain nothing, and a box would open its slot without the claims that precede it |
| A faster cipher | Not built. It could save 3% |
| A handler's thread sends its own reply | Not built. It would hold the link's lock when it lost its core ([link-stalls](link-stalls.md)) |
| **Frames that may wait go to a socket that wakes nobody** | Chosen. A socket filter sorts them by the clear header. The emulator rings a second stream for those that may not |

The mark is a bit of the long header that multicast did not use, so 0.8.0 reads such frames as before. Its own claims wake everyone.

## What it gave

`traffic`, on real processes, in cores for all boxes. One run each, ahead of other work on a crowded machine. Payload moved by a point or less, except as said below.

| | Emulator, 2 x 25: before | After | The emulators | Real UDP, 1 x 25: before | After |
|---|---|---|---|---|---|
| 20 Mbit/s: one box sprays | 0.42 | 0.21 | 0.12 → 0.07 | 0.67 | 0.29 |
| All spray | 0.56 | 0.28 | 0.17 → 0.09 | 1.21 | 0.53 |
| All multicall | 0.85 | 0.45 | 0.20 → 0.13 | 2.26 | 0.92 |
| Pulls of 2 kB | 1.29 | 0.95 | 0.39 → 0.31 | | |
| 200 Mbit/s: all spray | 0.77 | 0.44 | 0.21 → 0.15 | 1.54 | 1.05 |
| All multicall | 1.70 | 1.34 | 0.39 → 0.29 | 3.62 | 2.54 |

The emulator's columns are for dozing alone, and those of UDP for all changes here. UDP's include the bridge's copies, which run in the sender's time.
Behind `tbf`, with its burst, all boxes' sprays at 200 Mbit/s counted 98.6% before and 94.8% after. Headers allow 95%, so the first was ahead of the share.

The fleet grid with 2 x 25 boxes, for one window without faults, with right answers. One run each, under `perf`, before the calendar was mended and before notes could wait.

| | Before | After |
|---|---|---|
| The links' threads, CPU-seconds of the whole run | 38.2 | 24.6 |
| The emulators | 10.8 | 6.7 |
| All boxes, from the close | 8.7 | 7.1 |
| Control on the busiest segment, seconds of the window | 3.1 | 2.6 |
| The result, seconds | 1.78 | 1.73 |

## What went wrong on the way

| Seen | Cause | Now |
|---|---|---|
| One long pull fell from 94 to 85% of the air | Each grant of credit begins by asking for news, and those who answer were dozing | A lone sender's question wakes all |
| A multicall with 1% loss took 225 ms for 195 | All quiet polls could wait, and so could each round of repair | Only polls by timer, while nothing gets lost |
| On a wire of half the share, 9 of 30 second bursts had drops, for none | Not settled. Waking only the three sounders did not help | Nobody dozes while the wire is slower than the share |
| The end of a spray lay unread | Its last frame is full | A short frame follows it |
| A segment that stalled for 200 ms in 300 took 18 s for 11 | The stall had looked like a queue, which slowed the senders and hid [a fault of the calendar](bugs/stalled-segment-floods-itself.md) | That is mended |

Tokio does not move a timer that is only put off, so the thread woke at each old deadline too. The pump now makes a new one.
On a large grid each roll call also made a box go through all boxes that are down, which it now does only after a change. Neither was measured alone.

## Polls for boxes that are only slow

25 simulated boxes at 20 Mbit/s multicall 4.5 MB, and far boxes call them. These are the kilobytes of all other frames, and the queue's drops (`dozing.rs` of the link's tests).

| | Before | With later polls, and no reply to one that crossed it | With five quiet polls, and the calendar mended |
|---|---|---|---|
| Handlers take 200 ms | 712; 17 | 214; 0 | 206; 0 |
| The boxes stop for 33 ms in 50; handlers take 20 ms | 538; 72 | 320; 19 | 277; 9 |
| Handlers take 200 ms | 769; 63 | 403; 13 | 588; 43 |
| Handlers take 600 ms | 627; 0 | 545; 2 | 393; 0 |

One run each, and a few drops more or less change a figure by a third. The price is that the first loss on a clean path is found 50 ms later, and a peer that only we cannot reach is given up as much as 0.5 s later.
A box that was chased for a roll call was also sent the account of every segment, each 30 ms. It now gets only those that had changed.

## What is left

Calls. Most remaining wakes are for a request, for its handler's reply, or for one of the 24 replies to a multicall, and only fewer calls would save them. The emulator's stream also costs a buffer for every 2 ms, a tenth of the thread's time, much as real UDP costs one for every frame.
