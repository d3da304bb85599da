# A forced recovery lost a withdrawal, and the file counted again

**Found by.** An independent tester (a model).

**How it showed.** In a table without receipts, a job after the recovery was final with a file that had been withdrawn. The same held for a file that
`declare-lost` had vouched for, and in any table that no schedule reads.

**Cause.** Only a restored scheduled result showed that a window had lost something, and only a receipt could then tell its files apart.

**Fix.** Most boxes keep each withdrawal, with the jobs that it made void, before the command returns. They hand it in after a recovery, and the log
withdraws the file again, once. Its windows wait for `dismiss`, since the mended file may be lost too. [Other
options](../forced-recovery.md#what-a-recovery-cannot-know) were weighed.

**Test.** `what_held_results_back_outlives_the_entries_that_a_forced_recovery_loses` in `crates/xorcast/tests/processes/founding.rs`, and the tests
after `recalled` in `crates/catalog/tests/state/results.rs`.

**Cost.** `withdraw` waits for one sync on most boxes, and leaves a small file on each. The leader decodes each proposal once more. An `ingest` that
undid a withdrawal can still be lost, like any other file.
