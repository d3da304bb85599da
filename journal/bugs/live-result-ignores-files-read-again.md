# A live result kept the figures of files that were read again

**Found by.** An independent tester (a model).

**How it showed.** After a column was added and the files sent again, the live sum stayed 100 for 300.

**Cause.** Its ID went by the files' names and bytes, and not by what they were read into.

**Fix.** The ID also has the digests of the objects.

**Test.** `crates/xorcast/tests/processes/live_figures.rs`.

**Cost.** None.
