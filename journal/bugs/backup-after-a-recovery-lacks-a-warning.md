# A backup just after a forced recovery lacked a warning

**Found by.** `a_warning_that_no_result_has_cleared_outlasts_a_forced_recovery_and_a_restore`, which began to fail in most runs once a box listed what it has yet to hand in.

**How it showed.** `warning list` had the warning, a backup was taken, and the restored grid lacked it.

**Cause.** By reading, a backup has only the log's warnings, and after a forced recovery the boxes hand theirs in a little later. The list used to show the warning only then, which had kept the test from that moment.

**Not mended,** and no test shows it now: that one waits for the leader's own word again, and passed eight times of eight. A backup should wait for the hand-in.
