# Every warning has an owner

## The problem

Independent testers (models) showed ten ways to lose a warning or leave one stuck, all with one root: only the log's board was kept. An island's was in one box's memory, and a recovery or a restore went back to an older one, or to none.

## What was chosen

A board is a map of levels, and two levels merge by their versions: the newest all-clear stands, and so does any warning that is newer still. Order and repeats change nothing, so boards can be copied freely.

Every box keeps one sealed board of what the log may lack. An island's first box sends its changes to all in reach. A box that is briefed from a later epoch adds the board of its last briefing.
It offers the digest to whichever box judges, sends the bytes only if asked, and deletes them once the log has them. So 2,000 boxes with one board send it once.

The log got no new rule and no new field, and the board's format is that of 0.8.0. A leader of 0.8.0 does not answer the offer, and the boxes keep their boards until one does.

## Options that were set aside

These were weighed on paper, or against `crates/warn/tests/levels`. None was measured.

| Option | Why not |
|---|---|
| The leader judges every window that it has not seen whole | It would raise warnings of windows long past, and could not help while there is no log |
| Only the first box stores the board | The same power cut takes that box |
| Hand in whole boards | After a cut of over a week, the log has forgotten its all-clears, and old warnings would come back. Only what differs from the log's board is kept |
| A mark in the log for each removed alert | Not needed: the island's warning is handed in, finds no alert, and ends like any other |
| **A restore begins a new life of each alert** | This was the plan. But an island that is cut off at that time still speaks in the old life, so any old all-clear of the log's would end its new warnings. And a leader of 0.8.0 clears every warning of another life. Now a life that the log should know and does not is read as the present one. That needs no state |
| The leader takes up whatever a receiver holds | It would list an island's warnings during the cut, without hearing of their ends. It takes up only those of committed results, which only a lost history can have sent |

## Wrong guesses

- A stale warning's version was to move on with the clock, so that it overtakes an earlier box's all-clear. Then a box whose clock is ahead would leave one that no result can end. So staleness from the future counts as the oldest word.
- That let a deposed leader, whose time is old, end the grid's own stale warning in the model. The present leader took its absence for an island's all-clear. No island can know better there, so it now sends that one again.
- With a version that moves on, one box that was cut off from its neighbours raised its stale warning anew in every window, and the grid ended it each time. An end by a committed result now stands.
- I discounted the future only for staleness. A tester then had [an all-clear from a fast clock](bugs/fast-clocks-all-clear-mutes-the-grid.md) handed in.

## What is left

An island now repeats the log's warnings to a receiver that has lost them. If the grid has cleared one since the cut, it fires there until the grid's next check, within 10 s.
A box that returns with an island's board after more than a week can bring back a warning whose all-clear the log has forgotten. It ends with the first result that knows its key.
