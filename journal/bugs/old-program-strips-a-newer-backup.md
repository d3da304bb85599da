# The program of 0.6.0 stripped a newer backup

**Found by.** An independent tester (a model).

**How it showed.** It restored one, without the fields that it did not know, and exited with 0.

**Cause.** A restore rewrites the catalog on the operator's machine.

**Fix.** The program says which cluster version it knows, and a box refuses one that is behind the grid's.

**Test.** Only the tester's script.

**Cost.** The operator's machine needs the grid's release to restore.
