# A late overload in the newest result was not raised

**Found by.** An independent tester (a model).

**How it showed.** It first showed in a revision that came after `--stale-after`.

**Cause.** A stale revision raised nothing.

**Fix.** A true row in the newest result always raises.

**Test.** The naive model in `crates/warn/tests/levels`.

**Cost.** None.
