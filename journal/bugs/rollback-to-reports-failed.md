# After `ROLLBACK TO`, a client was told that its transaction had failed

**Found by.** An independent tester (a model).

**How it showed.** The status stayed `E` until the next statement, which worked. No client was seen to mind.

**Cause.** The library leaves a failed status as it is when a transaction starts.

**Fix.** The session sets the status itself.

**Test.** `test_the_status_is_sound_at_once_after_rollback_to` in `tests/postgres/clients_check.py`. Without the fix the status was that of an error.

**Cost.** None.
