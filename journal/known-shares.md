# A missing share of 0 is known

## The problem

0.7.0 compared a key's count with the last four results and the last final one. An independent tester (a model) showed three wrong shares:

| Script | What happened |
|---|---|
| `dead-meters-become-normal` | Six of ten meters died. Four windows later the share was 0 |
| `switch-gives-false-missing-share` | Five meters moved from F1 to F2 by `valid_from`, and five of F2's fell silent. F1 read 0.5 and F2 read 0. The truth was 0 and 0.33 |
| `empty-readings-count-as-present` | The example counted rows without a value |

The second cannot be mended by comparing: it has the same counts as five dead meters on F1. Only the query knows what is due, so it may now say so, with `--expected`.

## Remembering the highest count

The log has no counts by key, and a result's column `missing_share` must never change. These were weighed by argument, not measured.

| Option | Verdict |
|---|---|
| Compare with the first whole result | No. A feeder that grows and then falls back reads 0 |
| Compare with the result that has most rows | No. One feeder's fall is forgotten as soon as the others have grown by as much |
| Read all earlier results for each share | No. A year is 35,000 outputs |
| Keep each key's highest count in the log | No. It is megabytes for each schedule, and old values must stay for old results |
| Prune the earlier results just before each commit | No. A commit would wait for reads, and a backlog would never be examined |
| **Keep the few results that together have every highest count** | Chosen |

The leader examines each result once, after its commit, in the order of the schedule's feed. It keeps a result as a *peak* while some count of it is above those of all other peaks. Of equal ones the newest stays,
so a steady grid has one peak, which is read anyway. That costs one entry of the log for each result, or for each 32 of a backlog.

Whatever is not known turns a share of 0 into null, and leaves a fall as a lower bound:

- more than eight results wait for their examination, as while a backlog runs;
- more than eight peaks were needed, as with counts that vary for each key. The slightest is dropped. A tolerance for noise was considered, but one dead meter of 300 is within any that would help;
- the only higher count is of a later window, of other SQL or by other lookup tables.

A peak that is withdrawn or replaced may have hidden lower ones, so the last 700 entries are examined again. Live results take their usual counts from the same results, which ended their own ageing of counts.

## Meters that move

0.7.0 gave a key a share after a change of a lookup table if it had lost more than all others had gained. That was a wrong guess: a gain can hide behind a loss. Now no key has a share if the count of all has fallen and meters may have moved.
The result's own share stays, as moves do not change it. `query/src/key_origin.rs` follows the key through the plan, so that a key from the readings, or from a lookup that is not met by time, keeps its shares.

## Live shares

A key with 4 of 40 readings, all in the window's first file, lacks 0.8 at half time if it reports evenly, and 0.9 if it reports early. It now gets the larger. Taken literally, that would give every key 0.9 in a window's
first minute, so it holds only for a key that is short and has had nothing while the window's progress doubled.

Tests: `processes/shares.rs`, `node/src/schedule/normal.rs` and `live/src/shares.rs`.

## What a tester found

An independent tester (a model) got a false 0 in four ways.

| Way | Now |
|---|---|
| A roll-up's pin has no versions of the lookup tables below it | Its keys count as moving at any time. That is worked out when the roll-up is set |
| A peak that lacked a renamed count was dropped without a trace | It counts as forgotten |
| Giving `--key` again dropped `--expected` | It is kept |
| A live `--expected` by minute covers only the minutes so far, and was scaled by the progress again | The last result's sum shows whether it is for the whole window. Without one, the share is null until the close |

## Counts that vary

Eight peaks were too few. Twelve feeders that each once had one reading more left every whole key with a null share, so no warning cleared. These were weighed by argument.

| Option | Verdict |
|---|---|
| Keep the largest lead that was dropped, as a bound | No. Leads multiply as peaks replace each other, and one feeder's switch would widen the bound for all |
| Keep the dropped counts in the log, up to some size | No. With noise that is nearly every key, so a large grid is back where it was |
| **Store the dropped counts as one object beside the peaks** | Chosen |

A peak that must make room leaves the counts in which it led, each with its window and its query (`live/src/highest.rs`). The object is at most as large as one result, is written only when a key sets a record,
and is repaired and backed up like an output. The result with the highest total always stays a peak, as totals cannot be told from counts by key.
If a window is revised to less, its stored counts go, and the last 700 entries are examined again. If the object is lost, all results are, unless some have expired.

The column `missing_share` does not use it, because it would then need every version of the object for ever. It is null there in place of 0, as before.

## A box that was never whole

A count says nothing of a box that every compared result lacked. That held every key if the SQL was set or changed while one box was dead, and a large grid always has some.

| Option | Verdict |
|---|---|
| Compare with the results of the old SQL | No. The new count may be on another scale, and a new schedule has none |
| Prove that both plans count alike | Helps only a change, and not a new schedule |
| Run the query on the dead box's last files, to learn its keys | No. A `HAVING` or a join hides keys in a part of the input |
| **Run the query once on a whole window in which the box still delivered** | Chosen |

That job is a *precedent* (`book/src/precedents.rs`), and so is an ordinary result that is kept only because it had such a box. It needs the window's input, so a box that has been dead for longer than the retention still holds all keys.
Nothing that the grid has then says which keys it fed.

## A lower bound clears nothing

A share that was only a lower bound passed `--max-missing` like any other: 99 readings against a remembered 100 cleared, though an overlooked result had 200. Warnings now ask for the most that a key may lack (`Evidence::share_at_most`).
That is null where a higher count may have been overlooked, and goes by the higher count where that is of other SQL.

The shipped recipe was tried on 14 feeders with eight days of history, 2% of the readings dropped at random, and one box dead since before the schedules were set. All warnings were raised. Within three windows of the overload's end all were cleared but
that of the dead box's feeder. The earlier code got there in four, but by lower bounds: it gave that feeder 21% where it lacked 25%.
