# A slow file could never be taken

**Found by.** An independent tester (a model).

**How it showed.** A file took 43 s to store, and another table had a retention of 60 s. Every try ended in "stored too long ago and has been swept".
Also found as `slow-file-is-swept`.

**Cause.** A sweep took age for abandonment.

**Fix.** Before a box condemns packs that were never listed, it asks all boxes which objects they are still on their way to the log with. A long job
now holds back only such packs, and no longer expired ones.

**Test.** `frequent_sweeps_spare_a_file_that_is_still_being_stored` in `crates/node/tests/node/upkeep/slow_files.rs`, and
`a_long_job_does_not_keep_expired_input_on_the_disks`.

**Cost.** A call to every box, in a sweep that has found an orphan.
