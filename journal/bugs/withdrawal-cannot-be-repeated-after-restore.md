# After a restore, a withdrawal could not be repeated

**Found by** an independent tester (a model).

**How it showed.** The runbook has withdrawals repeated before collectors resume. That was refused for a file that had come after the backup, and the file then counted beside its mended copy.

**Cause.** Only a file that the log knew could be withdrawn.

**Fix.** In a table that has been through a restore or a forced recovery, a whole SHA-256 withdraws a file that has not come. A name cannot, since the mended copy may have it too. It is refused if any source has that file: the first version looked only at the named one (`withdrawal-by-digest-misses-after-restore`).

**Test.** `once_a_history_is_lost_a_file_can_be_withdrawn_by_its_whole_digest_before_it_comes` in `crates/input/tests/rules/recovery.rs`.

**Cost.** In such a table, a mistyped digest is no longer refused.
