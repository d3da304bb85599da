# Checking the layers

**Problem.** The rounds were rebuilt on layers, and their planted bugs no longer applied. The service simulation has at most 8 boxes on 3 segments, and changes a window's input under its rounds only by chance.
Some of the design's rules are about work, and breaking those gives no wrong answer.

**Chosen:** `xorcast-sim --rounds` for the answers, and `crates/sim/tests/work.rs` for the work.

| Rule | Check | Planted bugs, each `standing-` |
|---|---|---|
| Only the pin defines the answer | The reference run on each pin | `withdrawn-layer-stays`, `results-of-other-input`, `layers-need-not-add-up`, `new-layer-counts-twice`, `answer-for-other-input` |
| An empty layer is stated | The same | `unheard-file-skipped`, `silent-segment-is-empty`, `silence-is-proof`, `evicted-rows-are-none` |
| Names go by content | The same | `names-not-by-content`, `repaired-file-counts-twice` |
| Every token is taken once | The same | `failed-share-taken` |
| A dark cell's ranges move | Leaving out a sixth does under a quarter again | `crews-not-fostered` |
| Only the layer that differs is mapped again | A withdrawal shuffles under 5% again | `all-layers-cut-anew` |
| Small layers are batched | At most four calls for each pair of segments | `layers-not-batched` |
| Work ahead of the pin yields to ingest | The last file is listed at most 15% later than with no schedule | None |
| Noticing a fault is on the normal path | Faulty boxes, or a struck leader, do under a quarter again | None |
| An island runs the same code | `--islands` | None of its own |

Rounds in a half-done upgrade are not simulated: all boxes run one program.

## What failed

| Try | Result |
|---|---|
| Withdrawals, late rows, lookups, failovers, pauses and lost segments alone | 60 seeds missed three bugs. Two need segments that answer the leader but cannot reach each other, and one needs new SQL under the rounds. With those upsets, seeds 3, 40 and 66 caught them |
| One limit for shuffling and reducing again | A withdrawal rightly reduces every minute that its layer has rows in: 35% of a window of six. The old rounds shuffled 65% again, and the layers shuffle 3% |
| Leaving out a segment of 8 boxes | With s = 12 its shards lie on other segments, so nothing is left out. The job then runs whole, in 9.6 s for 2.2 |
| Counting all bulk calls, less those of a run with no schedule | The puts' calls vary more than the rounds make, and rows of the usual size are not batched. The planted bug passed. It makes 900 calls for rows, where 30 do |
| A planted bug that only stops fostering | The ordinary stage does those tokens, which is within the quarter. It broke no rule |

Each was caught before segments took in their last files ahead of the pin, and none has been tried since.
To try 59 bugs in minutes, a copy of the source had them all at once, each behind a variable of the environment. The patches stay apart, as a product with such switches could not be trusted.
