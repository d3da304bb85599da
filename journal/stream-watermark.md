# How far a stream has come

The first rule, in [receipts for streams](stream-receipts.md), believed any fresh row, and had exceptions that depended on where a write began. Testers broke it in eight ways.

## Who must get finals without an operator

One meter, a few, and thousands, read together or in turn. One busy meter among slow ones. Meters that report once an interval. Keys that never come again. A source some of whose meters stop.
A sender that fails over, or takes any box for each write. Each of them live or as a backlog, however its rows are cut into writes. `stream/src/front/tests.rs` has them all.

## Passing a time

| Rule | Counter-example |
|---|---|
| Any fresh row | In a backlog, a fast meter's old row seems fresh |
| 2% of a sample | The sample has more than 2% of fast meters in one source of five |
| A quorum of those that are due | With meters that are read in turn, few are due, and the fast ones are a quorum of those |
| **A tenth of all, and more than one clock's three phases; or any one, if all are steady and none is due** | Chosen |

## Covering a time

| Rule | Counter-example |
|---|---|
| Any row behind the front | A slow meter fills an outage. Rows ahead of the front are lost at a failover, which makes a false gap |
| A quorum has rows on both sides | With meters that are read in turn, each restart loses a fifth of their pace |
| A gap if half of those due are missing | A sender with two boxes shows each only half of its meters |
| A stretch has a tenth of its usual meters | One busy meter among slow ones has no usual number |
| Any row, unless so many meters were overdue then that no quorum was left | A wrong clock's row between two readings hides the loss of the second |
| **The same, but no row of a meter that is now far ahead of the others, or far behind** | Chosen |

Only the old rules and the last two here were run, with the chosen one above. The others were rejected on paper.

Two things bear a row out all the same. A meter that agrees with the front now, and did before, was right in between: so one of two meters may be away. And a write whose rows are all
of the last few seconds covers them: a sender of a few meters that takes any box would otherwise have gaps. Neither moves the front.

## Cost and limits

If meters are read in turn and some are late, a final comes up to a tenth of their pace later. If one of two meters stops, it comes twice `silence_seconds` later, once.
If their sender also fails over just then, in a backlog, the window has a false gap.

Of two meters, the slow one is taken to be right. A clock that is wrong by less than its pace looks like a meter that is read in turn.
A box knows only the meters that it has heard since it started, so if its first write has mostly wrong clocks, and two keys or more, it believes them.
