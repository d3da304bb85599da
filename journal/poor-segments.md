# Which segments are poor

**Chosen:** a route is judged by how much longer it takes than in calm times, over the last three soundings. The [first verdict](deadlines.md) took one slow sample
for proof, and caused outages on sound grids.

- Every box keeps its least round trip to each segment. A delegate reports only the time beyond that, in the same message as before.
- A sample keeps to 30 ms of air however many routes there are. Loss shows by the number of frames, so three empty echoes go with it.
- A route is bad if it was slow in two of three soundings. A segment to which nothing at all got through is poor at once.
- Routes to a segment that is already blamed say nothing of the others. A lucky one between two lossy segments had put the blame on a sound one.

| Option | Outcome |
|---|---|
| Two soundings for every verdict | Built first. In storm seed 108 each leader behind a dead uplink stayed a second longer, and the deadline was missed |
| Fewer routes in each sounding | Not built. One lossy route would be found only after several |
| The link counts lost frames | Not built. It would miss thin uplinks, and needs a new message |
| Slowness cancels a window's job only once | Not built. Two poor segments are often found one after the other |

## Limits

- An uplink that loses half was found within three soundings in 59 of 60 simulated grids, and no sound one was blamed.
- A route that becomes longer for good counts as slow until 32 pings have shown it, which takes five minutes for each segment of the grid.
