# An island's ended warning returns during an upgrade (open)

**Found by.** An independent tester (a model).

**How it showed.** One segment was upgraded and cut off, and warned of an overload that ended during the cut. The leader of 0.8.0 then cleared it at Alertmanager. Once a new box led, `warning list` had it again.

**Cause.** By reading: the island's boxes keep their board until a leader says that the log has it, which 0.8.0 never does. The first new leader merges it in, and an alert without its options clears nothing.

**Fix.** None was tried, for lack of time. It errs on the safe side, and ends with the upgrade's third step.

**Test.** None, since it needs the program of 0.8.0.
