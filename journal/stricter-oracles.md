# Excuses that the checks no longer make

**Problem.** Several oracles had gained an excuse after a seed failed, and each was wider than its cause.

| Check | It excused | Now |
|---|---|---|
| Service oracle | A whole state, if no running box had one of its manifests | It takes manifests from crashed processes too. One that nobody made, or that does not open, fails the run |
| | Any early expiry, once any manifest was lost | Only in that manifest's windows |
| | Any file of a named source, if any segment was left out | Only one that is listed on such a segment |
| | A left-out file whose keepers were ever struck | They must be struck now, have lost a disk, or have been back for 30 s at most |
| Simulated clients | A needless refusal of a new ID, since they always said `new_id` | They say it only after a forced recovery |
| Record of standing jobs | Any named file, after more than s faults anywhere | More than s boxes of the file's own segment must also have failed since its window began |
| Power cuts in the log's upgrade | It tried 48 moments | 240 again |
| Overload | A missed deadline, whenever boxes stalled | It fails the run |
| Streams oracle | Every window, once a disk with rows was lost | Only those that began before the loss had to be reported, plus the fastest meter's lead |
| Console | The link `analyst` was no longer clicked | It is, on the second page of jobs |

**Kept.** The storm oracle excuses the files of a manifest whose s + 1 keepers are all struck, if the job is provisional and names
any one box of that segment. It need not name the files' own boxes, and their shards may be readable, but nobody can list them. Storms wipe one segment at most, as two are beyond the promises.

## A second reading

A second reader (a model) compared each row with 0.6.0, by reading alone. Each is at least as strict, but for the power cuts' first 60 ms.
These checks are weaker than they were:

| Check | What it no longer sees |
|---|---|
| `naive/src/model/recovery.rs` | More histories end early after a lost withdrawal. The test still allows that for 1% at most |
| The simulated operator | It keeps a correction whose receipt is lost, which 0.6.0 did not need. After any forced recovery it loads a doubted lookup table again, even if no version was lost |

Two more were, and are strict again: whether a result is outdated after a write-off, which [hid a bug](bugs/returned-files-outdate-a-whole-result.md), and `declare-lost` on a window that was only touched.

## What service seeds 0 to 1,499 then showed

Fourteen failed: 133, 178, 273, 426, 688, 751, 772, 779, 826, 851, 1145, 1330, 1337 and 1492. All are now in `crates/sim/tests/service.rs`.
Seeds shift with the code, so a pass does not show that the cause is gone: 133 and 426 passed before [their fix](bugs/left-out-rows-taken-off-twice.md).

## Planted bugs

All 61 were built on 96f26c2f and caught, by a script that does what `check.sh` does with lighter builds. Each patch has its seed.
The five of K75 took 53 seeds at most. `service-own-clock-expires` showed in 5 of 800 seeds, and `log-terms-not-skipped` in 3 of 1,170.

`service-both-routes-count` was missed by 800 seeds: it broke a branch that version 2 never takes. It now keeps a push when the same bytes come by time,
and is caught as a final result with another window's rows.

## Later changes to the service simulation

An independent tester (a model) read these, and found the first two weaker.

- After a spool was really lost, the simulated operator runs `declare-lost`, as the fix of K15 demands. That would also hide a needless doubt of a later window on that box.
- `check_query` does not take a provisional answer from no rows for a window's first result. Nor does the product.
- `check_later_rows` does not count a file that a job left out with its segment, and that another box has stored again since. Seed 3100257 had raised that false alarm.

The naive models know nothing of spools' IDs or of files with equal rows. They copy the rules for refused files that return and for moved pushes, so they do not prove those.

The service check on real processes failed with the fix of K15: it had demanded finals without an operator once lost files were sent again. It now runs `declare-lost`
for one window of a box whose spool it had destroyed, if `table feeds` asks that for this very window. No missing row is excused by it. Each such command is recorded, and `doubts_end_with_the_loss` forbids
one for a window that began after the new spool was in use. That is weaker only by the cost of that fix.

A second reader found two more changes weaker. `naive/src/waiting.rs` lets every window of a schedule wait once a recovery has lost its table's creation. And a case of late rows in `input/tests/rules/loads.rs` became a known issue.
