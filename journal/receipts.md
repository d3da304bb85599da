# Receipts

## The problem

0.3.0 decided from timestamps that a box had delivered a window. Under random faults that held for 1,786 commits. Scripts aimed at the rule broke it
in ten ways under default settings: final results had 6 of 90 rows, 300 of 900, and 10 kW of 1,010. Each earlier fix (gaps, lives, doubts, markers)
had closed one case and left a caveat in the manual. The cause is common to all: only the collector knows what it wrote, and we never asked it.

## Options

| Option | Why it lost, or won |
|---|---|
| More rules on timestamps | Three rounds of that made 560 lines in the log and 640 in the spool. A second collector, or a second file for the same seconds, is invisible to any of them |
| A marker with a count of files or rows | A resent file and a lost one cancel out. A file cut inside its last cell has the right count of rows |
| Sequence numbers in file names | Needs state that survives in the collector, and a restored spool repeats them |
| **A list of digests** | `sha256sum` writes it. Both lists only grow, so order, repeats, clocks and lost spools stop mattering |

The spool now keeps no state of its own. The old rule stays only to replay old logs (`state/v1`), since a job in the tail of a log gets its name,
final or provisional, from that replay. A cluster that 0.3.0 stored is a fixture, with results that rest on a mark, a marker, a gap and a lost spool.

## Choices inside it

- **Which windows does a new source owe?** From the window in which it was first seen is kinder, and was the first plan. But a backlog arrives after its
  windows have closed: two new folders, of which one delivers an old window first, would make that window final. So a source owes every window, and
  `declare-lost` excuses it from the past.
- **Is a pushing box the same source as its spool?** If it were, a spool's receipt would vouch for a silent pusher. If it never were, an operator who pushes
  one lost file would leave a source that blocks every later window. So it is a source while it has a file that no spool of the box has delivered or named.
- **The same bytes by both routes.** `ingest` files all rows under one window and a spool splits them. "The first wins" would make the result depend on
  order, so the spool's split always wins, and the pushed listing is withdrawn.
- **A mended file.** Letting it inherit the refused file's place on the receipt would keep 0.3.0's one step. It would also let a file that was cut short in the
  mending make a final result. It takes a receipt of its own.
- **A stale listing.** An origin that sleeps through its window's expiry could list swept packs again. Condemning every expired object would need 576,000 IDs
  a day. A delivery carries a log position from before it was stored, and a window that has had anything removed since refuses it.
- **Expiry.** Stamping with the median of five clocks is not enough for s = 12. No origin's time is used now: the leader dates new input, and expires old, by a
  time that over half of all boxes show to within a minute.

## When is a file whole?

0.3.0 took a change time later than the write time for a rename, and `chmod` leaves the same trace. Comparing with the folder's time fails as soon as
anything else is created there. inotify gives the exact answer, and ends the 20 ms poll as well. Without it (NFS, or over 128 boxes of a local cluster) a file waits
for 1 s of quiet as this box observes it, or until a receipt names its digest.

## Hashing

A file is read a second time for SHA-256 and BLAKE3, after its parse and during its broadcast. Hashing first would spare storing a duplicate, but
duplicates are rare and the last file's path is not. BLAKE3 stays because exports name it, and files that 0.3.0 listed are known by nothing else.

## The ledger's size

The first version kept a struct for each file in a B-tree. The test that bounds a snapshot caught it: 120,000 files took 13.6 MB against a limit of 13.1, and by
calculation about 130 bytes of memory a file. I had meant to accept that. Entries are now kept encoded, in 64 buckets a box, with 8 bytes of the second digest.
