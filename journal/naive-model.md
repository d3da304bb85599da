# A naive twin of the catalog's rules

The rules for input and results were written anew. The last rules had been mended case by case, and each round of fixes brought
new bugs, which testers found by hand. The service simulator could not find those: it drops no table, has no equal files and no
roll-ups, and a seed takes a second.

## Options

| Check | A history takes | Sees | |
|---|---|---|---|
| More kinds of step in the service simulator | 1.2 s | Only what breaks a promise in the end | Kept for spools, the network and failover |
| Invariants of the state alone | Not measured | A wrong final result, but no window that waits for a wrong reason | Kept, as `promise.rs` |
| A second implementation, compared after every step | 21 ms for 45 steps | Any difference in rows, causes, results or the feed | Chosen |

Times are of lightly optimized builds on a busy machine. The model only appends facts, and answers by reading them all.
The scheduler is the real one, so a window that never runs again shows too. A history is drawn without a look at the state, so
shrinking is only leaving steps out. Most failures shrink to under ten steps.

## How independent it is

It was first written from a page of rules and the public types, by another author than the code's. 848 of its first 1,500 histories failed, nearly all
because that page was silent or short: which files `withdraw` finds, what a stand-in outlives, when a file is open again. For most of those I read the code, judged whether it was
safe, and changed the model. So in those corners agreement shows only that nothing has changed. `promise.rs` has no such origin, though it gained
exceptions: an operator's word also covers a receipt that comes later, and a box's pusher along with its spool, and a recovery forgets withdrawals from a table that it loses.

I had guessed a few hundred lines. The model has 1,150, and results take 200 more. Most of the surplus is pushes beside spools, and expiry.

It is not exact everywhere:

- The model is told which windows a recovery holds back, and only bounds that. It is told when a table may not be dropped or altered, and which stale requests are overtaken, but for exact repeats.
- A result *must* be void if it holds withdrawn rows that no longer count, and *may* be if any of its bytes were ever withdrawn. The real state goes by a window's whole digest, so a
  result whose file came back is void again after the next late row, until its rerun.
- `later_rows` has a lower bound. A follower may hear late that a result is good again.
- A history ends early where a recovery's outcome depends on the order in which boxes hand things in, or on how files share blocks. The program counts those.

## What it found

Reading the rules gave four holes before any history ran: `--keep-rows` kept a copy that came after the operator had looked, a keep covered a flaw found later,
a key lifted the doubt between a whole push and a copy by time, and a late `declare-lost` landed in a table that had been made again. Histories found these:

| Kind | History |
|---|---|
| A withdrawn file was final again | Its bytes came through another spool. They were in doubt, but had the digest that the result had read |
| | It lay in the second window of a job with `--every`, and the table was dropped |
| | A second recovery lost the withdrawal, or the file had been written off before it |
| A withdrawn file stayed final | The job was restored, and was current only by an expired window's digest |
| A result whose successor was lost was final | Only its first window had been dismissed, or the recovery had lost its schedule |
| A good file was taken out | A recovery recalled an old withdrawal that a push had undone |
| A follower kept a void result | It was already outdated when its file was read again, or its source schedule was removed |
| Never final, and not named | A table was made again, or a window filled again, with one file withdrawn or given up |
| A good result was void | An equal file had taken over, and the table was dropped |
| A pusher was not owed | It was known only by a recalled withdrawal, or its bytes by an earlier table |

For the first I meant to ask whether the window has a suspect file. That answer goes when the window expires, so a suspect file got a digest of its own.

It cannot find a rule that is wrong in both. An independent tester (a model) then found three on real processes: a pusher that fails over undid a withdrawal,
a key hid the copies of a withdrawn file, and a recovery lost a key. The promise check had let any push count as an operator's word.

## Runs

| Run | Result |
|---|---|
| The first 100,000 histories: 4.5 million steps, 123,000 final jobs and 26,000 recoveries, in 524 s on 4 threads | 27 failed, none in the promise check. They showed three bugs in the state, and the rest were the model's or now end early. All 27 pass since |
| The ten `naive-*` bugs, 1,000 histories each | All were caught, by 5 to 939 histories. The comparison mostly trips before the promise check can |
| 1,500 service seeds with failover, cut short by a time limit | Three failed. Two were the oracle's: each folder now has its own empty file. In the third, a failover put a folder beside a collector that had delivered nothing yet, which then stopped being a source. A folder with `@` no longer does that |
| 400 service seeds after that | All passed |
| The 16 `service-*` bugs that moved or are new | 11 were caught at once. These build, but were not caught in the 11 s at most that each had: `silent-box-not-counted`, `no-tombstone`, `push-stands-in`, `receipt-excused`, `history-cut-short` |
| A planted bug that tied a named source to its box | Dropped. The simulator's collectors use the same function, so they no longer failed over |
| 100,000 histories again, at 4d8c844 | 17415 and 61562 fail, and 178 end early. Both differ on whether a restored result is outdated, after a recovery that lost two `ALTER`s of a keyed table. Probably the recalled definition gets another number than it had. Not mended |
| 100,000 histories with the rules of version 3, at 309325c2 | Six failed, none in the promise check, and all were the twin's. It took a write-off for a withdrawal (90457, 44745), and a new reading of a file for none (63621). It did not know that a job is outdated when the file that it left out comes into doubt (79799, 80105), or that a recovery may give a named source any of its boxes (96218). The last now ends early |
| 100,000 new histories from 74000000, at 8264d2a8 | 25 failed, none in the promise check, and none of as many with `--rows` and `--loads`. Ten were the twin's: an archive stays one in a table that is made again, a keep from before a flaw kept nothing short, a late write-off covers only what its sender saw, and a left-out file may come again after a recovery. Three showed two bugs in the state, which are mended: a recovery withdrew a file that was only written off, and a left-out file was subtracted from a later table. Twelve are open, as `known_issue_...` tests. In eleven the state is warier than the twin. In 74012145 the order in which boxes hand in a key and a withdrawal decides whether a copy is in doubt |
| 100,000 new histories from 130000000, after the fixes of short refills, twins and empty windows | Five failed, none in the promise check, and none of 30,000 each with `--rows` and `--loads`. They were not traced, nor tried on the code before. In 130009583 and 130070089 a source that was stopped and then withdrawn from is not owed after a recovery, where the model owes it. In 130049864 a recovery recalls a withdrawal that the model does not. In 130048482 and 130032195 the state calls a refilled window expired again |
| Those five, traced | All were the model's. A file that goes whole goes under every name, a stopped source is not owed again for its withdrawal, and an operator's word on a window ends with a partial receipt. A job that read a push is again held to be void if its copy is on a segment that it left out, until the table is dropped |
| 100,000 new histories, 40,000 from 140000000 and 60,000 from 141000000 | Ten failed, none in the promise check, and all fail on the code before too. Four are results that a write-off outdates though they are whole. Six were only read. In 141033102 a source that was withdrawn from, stopped and withdrawn from again is not owed after a recovery, probably by the order of the two cautions. In 141010290 a job that leaves out a file finds its input expired, after a recovery has lost its table's drop |
