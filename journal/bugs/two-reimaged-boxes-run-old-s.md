# Open: two re-imaged boxes that reach only each other keep their old settings

**Found by.** An independent tester (a model).

**How it showed.** They went on with s = 3 after they had got the present roster.

**Cause.** Each takes the other's answer for being in touch.

**Fix.** None yet. Restart them.

**Test.** None yet.

**Cost.** None.
