# Converting the old state into facts

Releases 0.3.0 to 0.5.0 kept conclusions: marks on jobs, guards on files, counts of what a receipt still lacked. Today's state keeps facts, and
compares digests that no old pin has. [Upgrading the log](upgrading-the-log.md) settles at which entry the voters convert. This is about what they do there.

## Options

| Way | Verdict |
|---|---|
| Translate each old command, and replay it under the new rules | Not built. A snapshot has no commands, and the new rules refuse some that were acknowledged |
| Make up new commands that lead to a like state | Not built. Positions would change, and a position is how an old job finds its files |
| Replay under the old rules, and copy facts with their positions | Chosen. Each file goes through the same `edit` as a delivery, so every sum and index is derived and none is copied |

## What the old state does not know

| Unknown | What is done |
|---|---|
| A pin's digest | That of the files listed at its position, if their count and rows are the pin's. Otherwise one that equals no input |
| The content of an expired window | It counts as empty, in the window and in the pin, so the result stays current. Any later withdrawal from it counts against its old results |
| Why a job was marked | The mark stays with the job, as do later rows that the input no longer shows |
| Which receipt named a file that has come | That of each window in which it has rows, up to the last that named it |
| Whether a listing was withdrawn or replaced | It was replaced if the same bytes counted in its place. It then goes with that file, so that a withdrawal reaches its readers |
| Whether equal files that counted unasked are copies | Nobody has said, so their windows are in doubt. The committed result stays final. Calling them kept would have been one more guess, and 0.5.0 itself took it back when a source was stopped |

## How it was checked

`crates/legacy/tests/migration` converts 624 stored logs at up to eight points each, and random histories. It compares files, wholeness, jobs, pinned input and results.
It then sends each file again, and withdraws each, under both sets of rules. That found three mistakes in the first conversion:

- An old result of an expired window that was filled again stayed final when the refill was withdrawn: both digests were those of nothing. Rows are now compared too.
- A file that had passed from a departed box to another, and was withdrawn there, counted unasked if the first box sent it again. It had looked like a file without rows.
- A file that had expired and come back in part knew only its present windows, so its withdrawal missed results of the others. The old prints of gone files now supply those.

Most other differences were the old rules' own: they marked jobs that held an equal file, or that were pinned after the rows had expired. The test names each such allowance.
Six of 20,000 histories still differ, all with a forced recovery and an expired window. Four were read. In three the new state is stricter (13505, 15384, 17415). In 5037 the old rules mark a restored job
for rows that had expired before it was pinned. The other two give the same message as 15384.

Three clusters that the released program wrote run on real processes, and `tools/upgrade_drill.py` passed from 0.5.0 with 16 boxes.

## Cost

A day of 400 boxes (576,000 files) and a year of results (70,000 jobs) convert in 29 s of CPU, in a lightly optimized build. The peak is 320 MB, of which the old state has 145.
Listings are sorted by box while compressed, since they would take about 300 MB more unpacked.

The first version had not finished after several minutes. Each imported commit listed all runs of settled windows, which do not join if a schedule's length is unknown. Nothing is settled now until the end.
