# A lost lookup table of 0.3.0 was acknowledged, and not restored

**Found by.** An independent tester (a model).

**How it showed.** Until the upgrade was finalized, its file changed nothing.

**Cause.** Under cluster version 1 the box gave up silently if the stored bytes differed.

**Fix.** It restores under either version. A leader of 0.6.0 cannot give the old definition, and the load then fails.

**Test.** Only the tester's script, which needs the program of 0.3.0.

**Cost.** None.
