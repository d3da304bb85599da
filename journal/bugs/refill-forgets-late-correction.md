# A refill that lacks a late correction makes the uncorrected result current again

**Found by** an independent tester (a model): `refill-forgets-late-correction`.

**How it showed.** A correction was loaded for an expired window, and expired too. The collector sent its files and receipt again, and an operator ran `dismiss`.

**Cause.** A receipt and that word end the expiry. The result is then compared only with what is stored.

**Open.** No fix was tried. The operator calls a window whole that is not, but the log knows better. Results from before the refill need to be compared with what the window once had,
and those of the refill must not be: see [the attempt that failed](second-refill-undoes-correction.md).

**Test.** `known_issue_a_refill_without_an_expired_correction_makes_the_old_result_current`.
