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
| A tenth of all, or any one if all are steady and none is due | One key that reports on change stalls a busy meter for hours |
| **A tenth of all, and more than one clock's three phases; or a meter that has long gone on alone, and that no later row has contradicted** | Chosen |

## Covering a time

| Rule | Counter-example |
|---|---|
| Any row behind the front | A slow meter fills an outage. Rows ahead of the front are lost at a failover, which makes a false gap |
| A quorum has rows on both sides (on paper) | With meters that are read in turn, each restart loses a fifth of their pace |
| A gap if half of those due are missing (on paper) | A sender with two boxes shows each only half of its meters |
| Any row, unless so many meters were overdue then, each by its pace, that no quorum was left | Built, and broken by a tester in seven ways. Keys that report for a while are always overdue. Meters that are read in turn are so only after most of their pace, and a fast clock fills that time |
| **Any row of a meter that is in step with those that come with it** | Chosen |

A meter's absence says little. A wrong clock shows in the order of arrival: other meters' new rows keep coming behind it, or ahead of it. So a meter that is ahead has its rows withheld
until a quorum's next rows have reached it. If they fall short, it is fast, and must be borne out twice, since an outage does that once. A meter whose new rows are late is slow while it is behind.

A write whose rows are all of the last few seconds covers them anyway: a sender of a few meters that takes any box would otherwise have gaps. That does not move the front.

## Cost and limits

If meters are read in turn, a final comes a tenth of their pace later. If one of two meters stops, it comes up to three times `silence_seconds` later, once.
Withheld rows cover nothing if their sender fails over just then. Sending them again fills that gap.

Of two meters, the slow one is taken to be right. Among meters that are read in turn, a clock that is wrong by less than its pace, or than `silence_seconds`, can pass for right, and shorten a gap by that much.

## A box's first writes

A box knows only the meters that it has heard, so the log keeps their number, from cluster version 2 on. A box that is new to a source holds its first rows' times back (`front/opening.rs`), and judges them as one write
once they are of a third of the meters, and of more than one clock's phases. Meanwhile only rows cover that the grid's clock or the log's front bears out. It stops waiting after two writes of the moment, or when the few have gone on alone as a busy meter must.

Keeping the wrong clocks' keys in the log was rejected: 2% of a large source is thousands, and a box that gets one write cannot tell them from busy meters.

The stream's head on the disk keeps the same two figures, for a restart on an island. One long write ends the wait only if it goes on from where the source had come: a fast clock's begins with a leap.

A backlog of only wrong clocks is still believed if it is a source's very first write. A sound source of so few meters sends the same bytes, and must get its finals. `front/tests.rs` has a `known_issue_` test.

## A backlog through several boxes

A sender that takes boxes in turn with long writes makes a busy meter leap in each. A leap puts its clock in doubt, and the rare meters that would bear it out may all go through another box. Its rows then covered nothing for good.

A first mend kept those rows until the meter had gone on alone without a leap. Its test went on live for long enough, and a real sender need not. Now a meter that was right until it leapt has its earlier rows counted
once its later runs add up to as long as it would need without leaps. Doing so for any meter was set aside: a fast clock's backlog in several writes looks the same.
The last three minutes through each box still wait for the sender's next writes there.

Meters that each send their own backlog pass for slow clocks. Giving such a meter its earlier rows back once it is in step was weighed, and not built: a slow clock is in step too when it is set right, or is the first to return from an outage, and its rows would then fill a true gap.
