# The example broker wrote its database for each warning

**Found by.** An independent tester (a model).

**How it showed.** 3,000 warnings wrote 1.3 GB.

**Cause.** `autosave_on_changes`. It was left from [an attempt](../proved-streams.md#mqtt) to outlast a crash, which it cannot.

**Fix.** The broker saves every minute and when it stops. The guard against crashes is as before.

**Test.** `tests/streams/senders_check.py` shows that the example still loses no message unnoticed. None counts its writes.

**Cost.** `crashed.db` may be a minute old.
