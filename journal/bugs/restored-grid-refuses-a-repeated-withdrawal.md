# A restored grid refused to repeat a withdrawal

**Found by.** An independent tester (a model).

**How it showed.** After a restore without input, `withdraw` of a file from before the backup asked for its whole SHA-256, and then refused that too. The result with the wrong file stayed final.

**Cause.** Such a restore lets all files expire. A withdrawal looked only at kept files, and at those that the log has never known.

**Fix.** After a restore or a recovery, the whole SHA-256 also finds an expired file that the log remembers.

**Test.** `a_withdrawal_can_be_repeated_after_a_restore_without_input` in `crates/input/tests/rules/recovery.rs`.

**Cost.** None.
