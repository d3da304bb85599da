# Where the manual of 0.6.0 contradicted itself, or promised less than before

An independent tester (a model) listed 21 contradictions (X) and 15 promises that had grown weaker (Y). We mended the product where the stronger statement can be kept, and else made the pages agree.

| Outcome | Which | Now |
|---|---|---|
| The product keeps the stronger one | X13 | A file is acknowledged only with its far shards |
| | X19 | `doctor` names round trips over the limit |
| It always did, and the manual says so again | X6 | Outputs and volumes are on two boxes at least |
| | Y14 | Token files have mode 0600, `schedule remove` cancels jobs, and a receipt waits for earlier unnamed files. An output has the cluster's copies whatever its job's `-s` |
| | Y12 | A correction in the newest two windows runs within seconds. Older ones wait, so that late rows cannot take the whole grid |
| Narrowed by a fix. The rest is in the README's known issues | X1, Y1 | After a restore or recovery, an unknown ID is refused until it is called new |
| | X3, Y2, Y3, Y6, Y7 | Backlogs, lost spools, unannounced collectors and restored disks |
| | X5, X8, X14 | The log's wait after a power cut, and deadlines in storms |
| The pages now agree on the limit | X2, X4, X7, X17, Y10 | `promises.md`. Beyond s, or without a clock, nothing can know better. A deadline needs provisional results |
| | X9, X10, X15, X18, Y8, Y13 | Each page names the exception |
| | X11, Y4 | `files.md` has one table for bad rows. No final result lacks rows unless the table allows it |
| | X12, Y5 | A push keeps its name, since two meters' files may have equal bytes |
| | X16 | An unforced start allows for a quarter of old disks, and a forced one for s |
| | X20, Y9 | `querying.md` gives the limit on files beside that on windows. Round trips over 500 ms never worked well |
| | X21 | `performance.md` names the two runs that were not checked |
| The weaker one stays, as the stronger cannot be kept | Y11 | Giving a leader up after 5 s made stalling boxes elect one after another: see [overload](overload.md). `catalog.md` has both waits |
| | Y15 | The gain is up to r, and the README gives it for minute readings. The full load needs 16 machines, and `performance.md` names the release of its figures |
