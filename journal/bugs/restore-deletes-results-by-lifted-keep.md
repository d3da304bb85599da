# A restored grid deleted results by a `--keep` that had been lifted

**Found by.** An independent tester (a model).

**How it showed.** `--keep 0` was set after the backup. Five seconds after the restore the results were gone, before the operator could set it again.

**Cause.** Expiry went by the restored schedule. Input had the same fault where no schedule read it, or when the disks were short, and so had old versions of lookup tables.

**Fix.** Nothing of an unconfirmed table expires: no window, no lookup version, and no result of a schedule above it. The log itself refuses, from cluster version 4 on. Before that the leader does not ask for results to expire.

**Test.** `no_result_expires_while_a_table_behind_it_is_unconfirmed` and `no_input_and_no_lookup_version_expires_while_its_table_is_unconfirmed` in `crates/book/tests/state`.

**Cost.** A table that nobody confirms fills the disks. `doctor` names it all the while.
