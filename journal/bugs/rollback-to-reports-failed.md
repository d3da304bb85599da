# Open: after `ROLLBACK TO`, a client is told that its transaction has failed

**Found by.** An independent tester (a model).

**How it showed.** The status stays `E` until the next statement, which works. No client was seen to mind.

**Cause.** The library leaves a failed status as it is when a transaction starts.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.
