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
  `declare-lost` excuses it from the past. That made every rerun of history provisional once a collector was added, and a forecast reads weeks of it. From cluster version 3 on, it does not owe the windows that
  had a final result before it came (`input/src/beginnings.rs`), since those were final without it anyway. The first try kept only the newest such window, and excused all before it. An independent tester (a model) showed that this brings
  the first fault back, since backlogs come newest first. So each window is marked.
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

## Three short finals that no rule closes

A rule sees only what boxes and the log have seen. In each case below a right delivery shows them exactly the same, and that delivery
must become final. `spool::unknowable` tests that each is put right once the truth arrives.

| The short delivery | The right one that looks the same | What puts it right |
|---|---|---|
| A file and its receipt are lost with the spool while the box is down. The collector then sends a correction, and a receipt that names only that | The spool is lost while it is empty. The collector's only file of the window and its receipt follow | The file comes again. The old final result says `later_rows`, and a new one is final when a receipt names the file |
| A box says that it has no folder, and goes down. A collector is installed on it meanwhile | The same box is down, and still has no collector | The box returns, and its folder owes the window. The old result says `later_rows`, and a new one follows by itself |
| A plain CSV file is cut inside its last cell, whose width varies, and is pushed without a receipt from the whole | A file whose last value is `9`, saved without a last line end | The whole file under that name is refused as different. A receipt for it keeps the window provisional until the cut one is withdrawn |

The rules that we weighed:

| Rule | Why not |
|---|---|
| After a spool is lost, distrust the open windows' receipts | The collector that keeps the contract would wait for an operator. A spool that is restored from a copy cannot be noticed at all |
| Mark further receipts, or number them | A receipt is the output of `sha256sum`. A collector that can keep a number can keep its list, and name every file, as it must |
| Count a box again whenever it is down | Any dead box without a collector would then keep every window provisional, which breaks the promise about s faults |
| Have a denial expire | The same, a little later. Until then nothing is gained |
| Refuse a last line without an end | Most editors and many exporters write those. `require_line_end` does it for those who know that theirs do not |
| Expect a line end if the source's earlier files had one | The same bytes would be read on one day and refused on another, and `reference` would disagree |

The first needs a collector that breaks its contract, and the example collector keeps it. The second is avoided by making the folder, and seeing
it in `table feeds`, before anyone counts on it. The third cannot happen to a file that is compressed, or that a receipt was made from before it was cut.

## A further receipt that replaces the first

A fourth looked like the first of those, and is not. The box is down, and a further receipt that names one late file replaces the
first receipt in the spool. The box returns, takes the newest first, and the window was final with 5 of 1,800,005 rows, while the rest
lay in its own folder. We had dismissed holding receipts back, because after an outage the newest window would wait for the whole
backlog. It need not: a receipt waits only for files that are older than it, and whose names no receipt has had. A backlog has its own
receipts, and at an ordinary close there is no such file, so the path to the commit is the same.

## Which clocks a box believes

A box took the median of its own clock and the first four answers, or of as few as two if the rest were late. So two slow clocks that answered
promptly set a box back, and as leader it ran no window. A time now needs clocks that agree to a minute: most of those in reach, at least three
(where the grid has four boxes) and at most five. Otherwise the box carries its last time on. Asking every box, as expiry does, would be 160,000
calls a minute on the full grid. With 12 of 400 clocks wrong alike, five of a sample of nine are by calculation about one survey in a million.

## After a forced recovery

Results come back from their holders, and files and receipts do not. Two things then went wrong, both found from outside. Jobs came back in any
order, so an earlier final passed for the newest. And the scheduler saw that the log's input differed from the last result's, ran the window on
the old input with its old receipt, and replaced 20 rows by a final 10.

Comparing rows would let the window heal by itself, but it is a guess: ten lost rows and ten new ones cancel out, and a lost withdrawal makes the
input larger. So such a window is treated as expired, which already means that it keeps its result and waits for an operator's word.
