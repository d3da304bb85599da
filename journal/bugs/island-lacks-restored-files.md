# Islands lacked restored files

**Found by.** An independent tester (a model).

**How it showed.** Their live results had 1 of 101 rows.

**Cause.** Islands know files by the notes of the boxes that listed them.

**Fix.** After a restore the leader gives each segment those notes.

**Test.** Only the tester's script.

**Cost.** None.
