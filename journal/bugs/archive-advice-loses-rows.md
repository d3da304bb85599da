# A refusal said that a file counted twice when it was the only listing

**Found by.** An independent tester (a model).

**How it showed.** After a restart, a box took an archive's compressed copies first, and refused the originals. The operator withdrew the copies as
told, and the windows became final and empty.

**Cause.** The box refuses whichever of two twins comes second, and the advice knew only of the usual order.

**Fix.** **Not a whole fix.** The advice now says to put such originals into the spool again. The original should take its twin's place instead, which
is not built.

**Test.** None: only the words changed.

**Cost.** None.
