# A backup just after a forced recovery lacked a warning

**Found by.** `a_warning_that_no_result_has_cleared_outlasts_a_forced_recovery_and_a_restore`, which began to fail in most runs once a box listed what it has yet to hand in.

**How it showed.** `warning list` had the warning, a backup was taken, and the restored grid lacked it.

**Cause.** By reading, a backup has only the log's warnings, and after a forced recovery the boxes hand theirs in a little later. The list used to show the warning only then, which had kept the test from that moment.

**Fix.** Before it reads the log for a backup, the leader asks every box that is up whether it has a board to hand in, or has yet to hear of the recovery. It waits until none has.

**Test.** That one, as it was before it had been made to wait for the leader's own word. It does not always meet the moment, so `the_warning_of_an_alert_that_a_forced_recovery_has_lost_is_in_the_first_backup` beside it has a board that the leader takes only after 10 s.

**Cost.** One call to each box for each pass. After 30 s the backup goes on and the leader logs the boxes, since a full board or a segment that is set apart must not stop every backup.
