# A key's home

## The problem

A window's keys were dealt to the cells in its first round, by whatever files had come.

- Tokens hashed the half hour. So the last window's sizes said nothing, and the second half of an hour's window had no locality.
- No box overheard the first files, as it had no charter yet. Each other segment's question then cost five more pulls.
- A segment that had not delivered by then lost its keys for the whole window, unless half of all boxes were missing too. Large segments deliver last.
- A key with under 40% of its rows on any one segment went to the idlest cell, which mostly had none of them.

## The design

**A token is the hash of the key without its time, and the minute modulo 31.** With 30, all whole hours of a key would share one token. The price is that a job over many hours spreads each key over 31 tokens, and no longer over one for each minute.
A key that is only a time has no home, so it keeps those.

| Other way | Why not |
|---|---|
| Count minutes from the window's start | A borrower, and the ordinary stage that does a lost share, must agree on it, or rows are lost |
| Give each key 1,024 neighbouring tokens | A large key is dealt minute by minute, and would take 1,024 ranges. The large grid has about 140 such keys |

**The keys are dealt by a sample of the last window,** two files of each box, after a thirtieth of the new one. That is the same count and the same charter as before, only sooner, and it follows drift by itself.
To pass the old charter on would have saved the count, but needs a rule for when it has grown stale. The log does not name the charter: no answer rests on it, and every box has it.

**They are dealt again** in the first two rounds, if a segment has three times the part of the input that was counted of it.

**A key without a home** goes to the cell that has most of it, if that has twice an even share and room.

## What each gained

| Change | Run | Before | After |
|---|---|---|---|
| The sample | The first round of `main-job --segments 2 --file-gap 60 --windows 2`, with its wave | 0.93 s | 0.71 s |
| | The same without a wave, as [the layer is sparse](sparse-rounds.md) and now overheard | | 0.23 s |
| Dealing again | A test in which the largest of five segments misses the first round: its last rows that cross | All | Under a tenth |
| Keys without a home | A test with keys that span 3 of 20 cells: those in one of their three | 14% | Over 90% |

The uneven fleet grid that took 19 s was not run again, so whether these were its causes is not known.
A first window, one after a change of leader, and every schedule but the first still count their own first files.
