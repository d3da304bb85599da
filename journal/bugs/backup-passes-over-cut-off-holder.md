# A restored window was final without rows that a cut-off box had answered

**Found by** an independent tester (a model): `backup-passes-over-cut-off-holder`.

**How it showed.** A cut-off box took late rows with a 202. A backup was then taken and restored, and their window was final with 30 of 40 rows.

**Cause.** The backup asked the boxes to hand their rows on, and ignored who did not answer.

**Fix.** The backup's copy of the catalog gives up each box that did not answer, just as `stop-feeding` would. So the restored windows of its sources wait for `declare-lost`.

**Test.** `a_backup_calls_no_window_whole_if_it_lacks_a_holders_late_rows`.

**Cost.** Those windows wait even if the box held nothing of them.

**Rejected.** Doubting every holder at the restore: each box that takes writes is one, so all history would wait after any restore. Failing the backup: some boxes are always dead.
