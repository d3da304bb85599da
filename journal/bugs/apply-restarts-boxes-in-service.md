# `apply` restarted boxes that were in service

**Found by.** An independent tester (a model).

**How it showed.** With one of three boxes dead, that stopped the log.

**Cause.** A box that had not yet asked another for its roster took the operator's push for a sign that it had started behind.

**Fix.** Only a roster that it fetches shows that, and it asks every second until some box has answered.

**Test.** Only the tester's script, since the gap depends on which box starts first.

**Cost.** Nothing measurable.
