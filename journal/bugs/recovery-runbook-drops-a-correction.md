# After a forced recovery, a shorter result replaced a right one

**Found by.** An independent tester (a model).

**How it showed.** The collector had sent its file again, but a loaded correction was gone.

**Cause.** Only expired windows had their rows counted.

**Fix.** A restored result also stays while its window has fewer rows than it read.

**Test.** Only the tester's script.

**Cost.** Such a window needs a backfill.
