# After a storm

The [storm benchmark](figures-of-0.4.0-to-0.7.0.md#in-a-storm) kept its deadlines during the storm, and missed the first slot after it. The leader's log showed two causes.

- Soundings called busy segments poor, and each time others. Every new verdict cancelled the window's job, eight times in all. A job without a segment that the rounds had must run whole, which makes more segments busy.
- A revision that added a returned segment to an older window ran for 40 s, through the next close. Increments did not heed suspension.

| Tried | Outcome |
|---|---|
| An increment makes way, up to three times | Kept |
| Past its deadline, a window's job may try for as long as the deadline has been missed | Kept |
| A leader that finds most segments poor blames its own | Kept. In the simulator, one lucky sample through a lossy uplink had put the blame on nine of twelve |
| A sounding's limits grow with its own airtime (5ea5a4d4) | Failed. A full segment of 5 Mbit/s no longer seemed poor, but neither did an uplink that loses half, and simulated storms missed deadlines |

With all four, the job was cancelled four times, and the slot was still missed. They were not timed one by one. That run also showed a box panic in a sort, probably one whose key read the link's changing health.

Time alone cannot tell a full segment from a lossy one. Two things are untried: judging a route by its lost frames, and never leaving out a segment whose files the rounds already have, unless it is silent.
