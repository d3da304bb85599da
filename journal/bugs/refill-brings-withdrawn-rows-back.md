# A refill brought withdrawn rows back

**Found by.** An independent tester (a model).

**How it showed.** Another source's expired copy came again, and was final.

**Cause.** A withdrawal passed over equal files that had no live rows.

**Fix.** It marks those too.

**Test.** `tombstones::a_withdrawal_reaches_a_copy_that_has_expired` of `input`.

**Cost.** None.
