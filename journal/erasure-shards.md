# Erasure shards from the ingest broadcast

## The problem

A job must finish without *any* s boxes, and s is 12. Three map copies cannot promise that: with boxes 0 to 11 of a
25-box cell dead, 1,434 of 15,000 chunks had no holder left. Thirteen whole copies can, but store 13.04 times the
input on flash that wears out, against a bound of 6.

Every box of the cell hears the broadcast that feeds the holders anyway. So each works out its own Reed-Solomon shard
from it. That stores 5.28 times the input at r = 3, for 1.059 times its bytes in airtime.

Network figures here are from `crates/vault/examples/costs.rs`: the real protocol, on simulated segments.

## Which coder

A box needs one shard of each chunk, and a rebuild is of one 8 kB chunk. Both are the opposite of what an FFT coder
is made for. Timed with k = 10 of 25, best of 9 rounds, on one AMD EPYC core of a shared machine. The benchmark, with
the two losers, is `crates/vault/examples/shard_speed.rs` in commit d2512f5.

| Coder | A box's shard of a chunk | Rebuild of a chunk | First use |
|---|---|---|---|
| `reed-solomon-simd` 3.1 (AVX2 at run time; works out all 15 parity shards) | 1.78 µs | 171 µs | 9.8 ms, 8.6 MB |
| GF(256), one table lookup a byte (the encoding loop only) | 2.81 µs | not built | |
| GF(256), Horner's rule over the weights' bits (safe Rust, baseline x86-64) | **0.88 µs** | **13 µs** | none |

The expectation was that the library would lose on encoding, since it does 15 shards' work to keep one. It hardly
does: 1.78 µs for each of a window's 41,000 chunks is 73 ms a box, which would have been fine. It lost on other
grounds:

- A rebuild costs 13 times as much, and happens on a job's clock. Decoding many chunks as one would spread that cost,
  but only over chunks that have the same surviving shards.
- It is told the number of shards when it encodes. In ours a shard is the polynomial's value at the shard's number,
  so a put that loses boxes half way, or a repair a day later, just makes up more.

Encoding and decoding are one function, Lagrange interpolation, with no matrix to invert. The coder is under 100 lines.

## Choosing k

The worst s losses take a chunk's holders first and its shards next, so a holder is worth no more than a shard, and the
margin is keepers − k. On a full segment k = 10 leaves three boxes spare ([or 11, two](#the-third-spare)). The question is what to do with fewer.

- **Lower k and stay on the segment.** Free in airtime, down to 19 live boxes (k = 6, one spare). Below that it
  breaks the bound on storage or has no spare.
- **Unicast shards to other segments, at a low k.** With L boxes in reach and one spare, (k + 13 − L) / k of the
  object crosses. Under 13 boxes that *falls* as k grows, so "fewer boxes, lower k" is the wrong way round there:

| Grid, s = 12, r = 3 | k | Stored | Own segment | Other segments |
|---|---|---|---|---|
| 4 x 8, `K_MAX` = 6 | 6 | 5.72 | 3.02 | 1.96 |
| 4 x 8 | 16 | **4.71** | **2.51** | **1.45** |
| 2 x 25 with 12 dead, `K_MAX` = 6 | 6 | 4.53 | 2.13 | 1.07 |
| 2 x 25 with 12 dead | 10 | **3.78** | 2.15 | 1.09 |

- **Send the whole object across and multicast it there.** Not built. For 4 x 8 it calculates to 3 on the own segment
  and 4 on the others, which shards beat. For *output* on such a grid it would win, 3 against the measured 6.33 on the
  own segment. Segments of more than s boxes gain nothing from it, so it is left out.

No one rule of thumb covers these, so `choose_code` tries every k up to 16 and ranks the results.

## The third spare

On the full grid's busiest segment, r = 5 wrote 12.2 GB of flash a day against a budget of 12. The first guess was the
file system's own blocks for 375 packs a window. Four ways of writing a pack (staged, renamed within its folder,
`O_TMPFILE`, in place) all cost 2.0 to 2.5 kB a pack, which is only the last page. The rest was shards: 2 of 7.08 times
the input, at k = 10.

| 25 boxes, three of which fail unnoticed | k | Stored, r = 5 | A put takes: killed or paused | Disks stalled |
|---|---|---|---|---|
| Three spares | 10 | 7.08 | 0.57 s | 0.32 s |
| Two, and another segment to top up from | 11 | 6.89 | 0.69 s | 0.43 s |
| Two, on a grid of one segment | 11 | 6.89 | | over the test's limit of 1 s |

A put waits its grace for late members anyway, so a top-up adds little. Without further boxes the whole object is sent
again, and `boxes_that_fail_unnoticed_are_not_waited_for` refused the first version, which had two spares everywhere. So
the third spare is kept only on grids that have too few boxes for a top-up.

## Rebuilding many chunks at once

A shard is about 750 bytes, and a rebuild needs nine from other boxes. For the 1,434 chunks above, one fetch each:

| | Airtime, in times the chunks' size | Time |
|---|---|---|
| A call for each shard (`CALL_BYTES_MAX` = 0) | 1.57 | 665 ms |
| Asks of one box gathered for 2 ms | **0.97** | **417 ms** |

For calls to merge, a box must ask the same peers for every object. So each box has one fixed order of its own.

## Waiting

- The first fetch doubled its patience at each hedge and tried holders one by one. With all three holders stalled, one
  chunk took 2.8 s. Patience now follows the answers' latency, and from the second hedge a fetch asks for twice its need.
- A put first gave its multicast a fixed 20 s. That is too long when a small segment's boxes have all stalled. By
  calculation it is also too short for ten times the data, where a timeout would answer congestion with more traffic.
  The wait now scales with the box's own backlog, and after the first answer boxes are judged against each other.

## One write, with a rename

Writing a pack in place would save the rename, and the checksums would catch a torn one. With 100 threads each storing
25 files of 200 kB on ext4, three runs took 0.45 to 0.49 s in place and 0.53 to 0.57 s with the rename. That is under
4 ms for each of a thread's files, so packs keep the rename, and a file that exists is complete.

## Sweeping by age is not safe

The plan was to delete packs that are unlisted and old. But a box can be paused for any time between its put and its
entry in the log, and would then acknowledge data that is gone. Asking the origin does not close the gap, since its
proposal may be waiting in a paused leader. Only the log can order the two, so a sweep has the log condemn an ID first.
Expired windows would flood the log with such IDs, so a box skips this for packs that it has seen listed.

## Can the checks fail?

`tests/vault/survival.rs` loses every set of keepers of the margin's size on small grids, and finds a fatal set one
larger. It also runs 200 seeds of faults in mid-put, followed by a power cut and s losses. Both tests failed, as they
should, with the margin overstated by one, and with the pack's fsync removed.

## Costs on other grids

From `cargo run --release -p xorcast-vault --example costs` of 0.4.0 or earlier, which runs the real protocol on simulated 200 Mbit/s
segments. Every live box of one segment stores 110 chunks of 5 to 10 kB at once. Figures are multiples of the
chunks' bytes, with all copies on flash. Airtime includes framing.

| Grid | Dead | s | r | k | Keepers | Stored | Airtime, own segment | Airtime, all others |
|---|---|---|---|---|---|---|---|---|
| 2 x 25 | 0 | 12 | 3 | 11 | 25 | 5.08 | 1.06 | 0 |
| 2 x 25 | 0 | 12 | 5 | 11 | 25 | 6.89 | 1.06 | 0 |
| 2 x 25 | 3 | 12 | 3 | 8 | 22 | 5.13 | 1.06 | 0 |
| 2 x 25 | 6 | 12 | 3 | 6 | 19 | 5.12 | 1.06 | 0 |
| 2 x 25 | 7 | 12 | 3 | 6 | 19 | 5.02 | 1.24 | 0.18 |
| 2 x 25 | 12 | 12 | 3 | 12 | 25 | 3.59 | 2.15 | 1.09 |
| 1 x 25 | 12 | 12 | 3 | 1 | 13 | 13.04 | 1.06 | 0 |
| 4 x 8 | 0 | 12 | 3 | 16 | 29 | 4.71 | 2.51 | 1.45 |
| 1 x 12 | 0 | 5 | 3 | 6 | 12 | 4.54 | 1.06 | 0 |
| 2 x 25 | 0 | 0 | 1 | 16 | 25 | 2.58 | 1.06 | 0 |
| 2 x 25, output | 0 | 12 | | 1 | 13 | 15.05 | 2.11 | 1.06 |
| 4 x 8, output | 0 | 12 | | 1 | 13 | 13.04 | 6.33 | 5.28 |

Input is broadcast even with s = 0 and r = 1, so that every setting deals it evenly over the same cell.

With 12 of a cell's 25 boxes dead at r = 3, the other 13 rebuild the 1,434 of 15,000 chunks that have no holder left
in 0.42 simulated seconds, for 0.97 times their size in airtime.
