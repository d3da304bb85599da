# The console of a cut-off box called the healthy boxes down

**Found by.** An independent tester (a model).

**How it showed.** It also advised `cluster recover --accept-loss`, while the log served on the other side.

**Cause.** The page gave one box's view as fact, and passed on that box's advice.

**Fix.** A box that hears no majority says that it may itself be cut off, calls the others "not heard", and shows that in place of its advice.

**Test.** `tests/console/results.test.js`: "a box that is cut off says that it may be".

**Cost.** If most boxes are really down, the advice on the log must come from `doctor`.
