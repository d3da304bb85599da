# Two sound segments were left out in a storm (open)

**Found by** the storm on [2,000 boxes](../large-grid-under-load.md), at 01068ab4. It ran once.

**How it showed.** 3 s after the first close, the leader called segments 20 and 21 poor, beside the lossy 43. The two shared a machine. The result at 14 s left all three out.
Its revision took them all in, the lossy one too, and ran for 143 s without an end. Meanwhile 20 and 21 were called poor and sound in turn, and their emulators dropped frames.
The next window's job took 38 s. Segment 20 carried 32 s of plain rows in it, where a usual one carried 1.3.

**Cause.** Not known. That machine lost 36% to other guests in the second window, but others lost more and were not called poor.
It may be two known issues that feed each other: a full segment can be called poor, and a revision that needs a lossy segment asks it through the loss.
Whether the storm before had better luck, or a change since made this likelier, was not settled.

**Fix.** None was tried, for lack of time. A revision could leave out the segment that is still lossy, and take in those that have recovered.

**Test.** None. `bench --preset storm,field-links` with two starved segments would be the place to begin, but that clock cannot starve any.
