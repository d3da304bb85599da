# A forced recovery made a void result final again

**Found by.** An independent tester (a model).

**How it showed.** The voters went back to disks that had a wrong file, but neither its result nor its withdrawal. After the recovery the result was served as final, with 1001 kW for 11.

**Cause.** The log began the new epoch when the recovery ended. So a recalled withdrawal got a position before the jobs of the lost history, and none of those seemed to hold the file.
The naive model, and the tests of `book`, began the epoch first. Hundreds of thousands of histories had checked an order that no grid ever used.

**Fix.** Whatever is handed in names its epoch, and the state begins that before it takes the change (`RecoveryChange::handed_in`). The leader and the naive model both make their commands by that function,
and both call `begin_epoch` last. So the order is in the state, and no caller can choose another.

A recalled withdrawal then counted as a file that came between the loss and a recalled `ALTER`, which would have made `confirm --all` refuse. That check now goes by new files alone.

**Test.** `a_result_of_the_lost_history_stays_void_if_the_log_has_the_file_that_was_withdrawn_from_it` and `a_recalled_withdrawal_is_no_file_that_came_before_a_recalled_alteration` in `crates/book/tests/state/recovery.rs`, and the naive histories.

**Cost.** A new command, so it holds from cluster version 4 on.

**Tried.** Weighed, and not built: an entry of the log's own at the start of a recovery. The naive model has no log, so it would again have had to copy the order by hand.
