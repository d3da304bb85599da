# Half way through an upgrade, nothing could mend an alert

**Found by.** An independent tester (a model).

**How it showed.** Its warnings named a command that was refused, `doctor` was silent, and its SQL could not be changed.

**Cause.** The log cannot record `--handles-gaps` before the upgrade is finalized.

**Fix.** The warnings, `doctor` and the manual say to finalize first. Until then `schedule set` does not ask for the word.

**Test.** `before_an_upgrade_is_finalized_the_advice_says_so` in `crates/warn/src/statements.rs`.

**Cost.** Such an alert still clears nothing until then.
