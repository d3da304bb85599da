# A timestamp column dropped a text's offset

**Found by** an independent tester (a model).

**How it showed.** Two instants became one in a follower's copy.

**Cause.** Text was not checked against columns of times or intervals.

**Fix.** It must mean the same in the widest type of that kind.

**Test.** Only the tester's script so far.

**Cost.** None.
