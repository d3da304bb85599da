# A forced recovery or a restore lost held warnings

**Found by.** An independent tester (a model).

**How it showed.** An overloaded feeder whose meter had died had no warning afterwards (also `restore-forgets-firing-warnings`).

**Cause.** No box handed in its copy of the board, and a restore dropped that setting.

**Fix.** [Both keep it](../kept-boards.md).

**Test.** `a_warning_that_no_result_has_cleared_outlasts_a_forced_recovery_and_a_restore`.

**Cost.** A restore brings back warnings that were cleared after the backup, until a result knows their keys.
