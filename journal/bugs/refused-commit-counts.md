# A COMMIT failed, and counted

**Found by.** An independent tester (a model).

**How it showed.** A retry doubled its rows.

**Cause.** Every error looked like a rollback.

**Fix.** Once the log has been asked and has not refused, an error has the code 08007.

**Test.** Only the tester's script, which has to hit a moment.

**Cost.** None.
