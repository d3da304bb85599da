# Open: rows of a box that has left can still count twice

**Found by.** An independent tester (a model).

**How it showed.** A file that its spool had split over two windows came again by `ingest` on another box: 1,350 of 900 rows. A mended copy of its
refused file came through another box: 1,780.

**Cause.** `hand_over` retires only the windows of the new listing, though a push holds all the rows. The search for mended copies looks at one box.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.
