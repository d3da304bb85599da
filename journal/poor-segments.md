# Which segments are poor

**Chosen:** a route is judged by how much longer it takes than in calm times, over the last three soundings. The [first verdict](deadlines.md) took one slow sample
for proof, and caused outages on sound grids.

- Every box keeps its least round trip to each segment. A delegate reports only the time beyond that, in the same message as before.
- A sample keeps to 30 ms of air however many routes there are. Loss shows by the number of frames, so three empty echoes go with it.
- A route is bad if it was slow in two of three soundings.
- When a leader resigns, the voters of all poor segments abstain. In storm seed 108, two such segments passed the lead back and forth.
- Routes to a segment that is already blamed say nothing of the others. A lucky one between two lossy segments had put the blame on a sound one.

| Option | Outcome |
|---|---|
| One sounding suffices if nothing at all got through | Built, and taken back. In storm seed 57 the leader resigned sooner, and the three sound voters then elected nobody. Why was not traced |
| Fewer routes in each sounding | Not built. One lossy route would be found only after several |
| The link counts lost frames | Not built. It would miss thin uplinks, and needs a new message |
| Slowness cancels a window's job only once | Not built. Two poor segments are often found one after the other |

## Limits

- An uplink that loses half was found within three soundings in 59 of 60 simulated grids, and no sound one was blamed.
- A route that becomes longer for good counts as slow until 32 pings have shown it, which takes five minutes for each segment of the grid.
