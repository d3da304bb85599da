# A file that only 0.6.0 can read made its window provisional

**Found by.** An independent tester (a model).

**How it showed.** It came again after the upgrade, and the window was no longer final. No release had this.

**Cause.** The spool told the log that it had refused the bytes, which flaws the listed file.

**Fix.** A copy of a file that has a sound reading is only set aside, with a note that its rows still count.

**Test.** `spool::resending::a_copy_that_cannot_be_read_as_the_first_was_leaves_its_window_final` of the process tests.

**Cost.** Such a copy cannot mend a lost file.
