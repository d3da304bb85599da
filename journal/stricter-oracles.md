# Excuses that the checks no longer make

**Problem.** Several oracles had gained an excuse after a seed failed, and each was wider than its cause.

| Check | It excused | Now |
|---|---|---|
| Service oracle | A whole state, if no running box had one of its manifests | It takes manifests from crashed processes too. One that nobody made, or that does not open, fails the run |
| | Any early expiry, once any manifest was lost | Only in that manifest's windows |
| | Any file of a named source, if any segment was left out | Only one that is listed on such a segment |
| | A left-out file whose keepers were ever struck | They must be struck now, have lost a disk, or have been back for 30 s at most |
| Simulated clients | A needless refusal of a new ID, since they always said `new_id` | They say it only after a forced recovery |
| Record of standing jobs | Any named file, after more than s faults anywhere | More than s boxes of the file's own segment must have failed since its window began |
| Power cuts in the log's upgrade | It tried 48 moments | 240 again |

**Kept.** The storm oracle excuses the files of a manifest whose s + 1 keepers are all struck, if the job names their segment. Nobody can
list those files. Storms wipe one segment at most, as two are beyond the promises.

No second reader has checked these changes.

## What service seeds 0 to 1,499 then showed

None of these is mended.

| Seeds | Verdict | Cause |
|---|---|---|
| 133, 426 | `set_aside_rows` is too low, or has wrapped round | By the trace of 133, a left-out file is withdrawn between the scheduler's count and the pin, and is taken off twice. 426 was not traced |
| 178 | A window that has expired and is called whole again lacks a receipt for good | Not traced |
| 273 | A job leaves out a file 0.85 s after it was pushed again | Not traced |
| 688, 772, 826, 1145, 1337 | A push is never acknowledged | By reading, the simulator's: a push of a spooled file is read by time, and `SpooledFiles` looks for it on the simulated disk |
| 751, 1330, 1492 | Collectors still wait after six minutes | No keeper has a manifest, and the leader has not given it up |
| 779, 851 | Not all that collectors send is acknowledged | Not traced |
