# Live results: the ordinary job, over what is in reach

**Chosen:** a live result is an ordinary job whose output is not committed. It runs just after a round, and only while somebody asks. On an island the first
box runs the same loop as a leader, with notes that the boxes keep in place of the log. Only inputs ever merge, so nothing has to be reconciled.

## The problem

Every read, listing and job went through a leader with a majority. Three scripts on real boxes in network namespaces showed what that costs: a cut-off segment
gave nothing, not even an output on its own disks, and three fifths of the boxes gave nothing after a power cut. All three hold now.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How a round's results become a file | A job of the same series, which finds its shares current and sends nothing | Letting a round write the output. A round stops at the first stage that cannot stand, so borrowers and queries with later stages would have had no live result |
| When | While somebody has asked in the last 100 s | After every round. At 2,000 boxes an output has 5 MB, which is 2 s of a thin segment each minute (calculated) |
| What an island stores | Objects under a key that names its own expiry, as a stage's results are stored | Real input, to be listed later. That saves a second broadcast, but needs s + 1 boxes in reach, a position in the log, and holds against the sweep that outlive restarts. Orphans would also have to be condemned through the log |
| Who knows a listed file | The box that listed it, on its disk, and its neighbours by one datagram | The leader sends each segment its listings. That lags, and a file leaves the spool at once, so the last minute before a cut would be lost. A multicall to the neighbours costs 24 replies for each file |
| How tables and schedules get to every box | Long polls down a tree of segments, and a multicast on each | Every box polls the leader, whose cost then grows with the grid |
| Lookup tables | A copy on every box's disk | Their shards. Those lie on several segments on purpose, so one segment cannot rebuild them |
| Usual counts | One running maximum for each key, which the leader updates from each window's result | The five earlier outputs that a committed result's shares use. An island has few of them, and a new leader would fetch five at the worst time |
| How much of an open window is due | The boxes' rows against their own in the window before, within bounds from the clock | The clock alone: a file each minute makes that 5 to 50% too high early in a window. The keys' counts: an island lacks a tenth of every feeder, which would then look whole |

## Traps

- A listing that waits for a leader already has its objects. So it counts as an offer from its first moment, and a slow election broadcasts nothing twice.
- The spool used to store a file again every 10 s while there was no leader. It now starts nothing while it is adrift.
- An offer lasts only while its file is in the spool. Otherwise a file that grows in place, or that an operator deletes, would count twice or for ever.
- An island's series has another name than the leader's. A checkpoint goes by digests, so a leader could otherwise adopt one whose objects are about to expire.
- A box waits 10 s before it gives up a leader that can still be elected. An island's cold round would compete with the real job at the close.

## Figures

In the simulator, 60 seeds of `--islands` had 2 to 5 segments, windows of 30 s and a delivery every 15 s. All 9,540 live results were the reference run on the files that
they named, 5,746 of them from islands, and every window ended final with each row once.

| From a delivery until a side's live result has all of it | With the log | On an island |
|---|---|---|
| Up to 2 s | 345 | 304 |
| 2 to 4 s | 108 | 150 |
| 4 to 10 s | 0 | 34 |

Deliveries in the 15 s after a blow are counted only if they made it in 10 s. The simulator's files are small, so this is the protocol's delay without airtime.

## Left open

- Behind a [lossy uplink](bugs/lossy-uplink-hides-own-live-figures.md), a stream's rows count only once they are listed.
- After the cut, each file is parsed and broadcast a second time.
- A box that dies on an island takes its offers with it, unless its segment's last box had already asked for them.
