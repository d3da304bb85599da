# The code against what it relies on

Tests find what their author thought of, and the simulator has neither a kernel nor DataFusion. So the code was read
beside openraft 0.10.2's storage traits, DataFusion 56.1's source, and what Linux does with files and datagrams. Each
suspicion that could be tried was tried before it was mended.

## A box without power silenced the living

Every test of a dead box had killed its process. Its kernel then still answers ARP. Without power it does not, and a
sender's kernel holds datagrams for it for 3 s, up to 208 KiB a neighbour, all charged to the sending socket. That socket
has 416 KiB at the long-standing default of `wmem_max`. The link had one socket, and waited when it was full.

The trial was one subnet of 25 boxes in network namespaces, with buffers held to that default. Twelve lost their link,
and the others' ARP entries were flushed. Each run then ingested and ran a small job six times, on a busy machine.
The socket was full in every round.

| Three runs each | Ingest, median and worst | Job, median and worst | Leader stepped down, in the last two runs |
|---|---|---|---|
| Wait for room (2546dfb) | 0.9 s, 1.7 s | 0.5 s, 5.6 s | 3 times |
| Go on with a spare socket (dfba20f) | 0.4 s, 0.7 s | 0.4 s, 0.7 s | Never |

Other changes to the link lie between those commits. These were not built:

| Option | Why not |
|---|---|
| Drop what does not fit | It drops heartbeats as well |
| A second socket for boxes that are down | It fills too, and then loses the greetings that heal a partition. At start-up no box is known to be down |
| Ask for a larger `wmem_max` | Defaults must be safe |

A full spare is closed and replaced. The price is datagrams from another source port, and no back pressure from the
kernel, which the calendar makes needless.

The other limits hold. A segmented send has 44 datagrams of the 64 allowed, and 64,768 bytes of 65,507. A box joins one
group of 20. A lower path MTU ends segmentation, and the kernel then fragments. Unconnected sockets get no ICMP errors.
The neighbour table's 1,024 entries and the need for an IGMP querier are now in [the manual](../docs/internals/network.md).

## Two answers depended on how rows were dealt

The trial ran queries that see order, 132 in the end, on one table with many ties, shuffled three ways. The first version found
nothing, and could not have: it shuffled within one file, and the codec sorts a file. The second dealt the rows over 3, 40
and 300 files, and found `any_value`. The as-of join showed only at 300,000 rows, because a side of under 1 MiB is sorted
before it is sent to every box.

| Found | Cause | Now |
|---|---|---|
| `ASOF JOIN` with right rows that tie | DataFusion's source calls the winner "intentionally nondeterministic" | Only the first of the tied rows is joined |
| `any_value(x) OVER (PARTITION BY k)` | DataFusion declares it insensitive to order, so our operator for whole partitions dropped the order that it had been given | It is `min`, as in a group |

Arrow cannot sort by one column of structs, so such a sort is given the structs' bytes.

DataFusion promises no order among peers, nor a stable sort. Both are covered by making orders total. Its sessions have one
partition, so nothing is interleaved. It does not promise the order of groups either, which decides a map's stream. A
difference there fails a digest, and costs time.

## Openraft

| The contract | The code |
|---|---|
| A snapshot builder is a fixed view | **It was not**: it took the state when it ran, which could be ahead of what Raft knew to be applied. No harm was seen |
| A snapshot is checked against its metadata before it is installed | **It was not** |
| Votes and entries are written in order. A vote is durable on return, and entries at their callback | One writer, and one file |
| No holes, whatever part of a truncation or purge survives | Any prefix of the file is an earlier log |
| A snapshot is durable before the entries under it go | It is put before Raft hears of it |
| Without `save_committed`, a restarted box must not answer from its old state | Every read waits for a quorum round |

Openraft's own suite passed before and after, so it sees neither mismatch. It is now among the tests, beside one that does.

## Files

| Rule | The code |
|---|---|
| Sync a file, rename it, sync its folder | Packs, snapshots, the rewritten log, configuration and outputs all do |
| A new folder must be synced into its parent | **A spool's `refused/` was not**, on one of two paths |
| A failed sync may have dropped the pages, and the next one succeeds | No sync is repeated. The log is written anew from memory, and a pack is given up |
| A killed process leaves files that are visible and not durable | The log and the packs' folder are synced at start-up |
| A broken lease sends `SIGIO`, which kills by default | The spool installs a handler first |

Two gaps are accepted. A voter whose sync failed, and that is killed before the rewrite, may acknowledge entries that are
only in the page cache. That is an old disk, which [recovery](replicated-log.md) allows for. And a spooled file that its
collector never synced can come back shorter after a power cut, and then counts as another file. Syncing it ourselves would
write all input to flash as CSV, so the manual tells collectors to.
