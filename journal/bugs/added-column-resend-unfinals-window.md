# A copy whose added column needs a later option made its window provisional

**Found by.** An independent tester (a model).

**How it showed.** After `ADD COLUMN` and `SET (null = 'NA')`, the file came again and the window's queries were refused. No release had this.

**Cause.** The spool told the log that it had refused the bytes, which flaws the listed file.

**Fix.** A copy of a file that has a sound reading is only set aside, with a note that its rows still count.

**Test.** `spool::resending::a_copy_that_cannot_be_read_as_the_first_was_leaves_its_window_final` of the process tests.

**Cost.** The column stays empty until the file is withdrawn and sent anew.
