# An archive folder of 0.3.0 was still taken, if it was empty or its box was re-imaged

**Found by.** An independent tester (a model).

**How it showed.** In both cases the copies were taken and removed, and a final result counted 10 rows for 5.

**Cause.** Only folders with files were marked, and only if the data folder was of 0.3.0.

**Fix.** After 0.3.0 every such folder is marked. A box with an empty data folder marks those that have files but no receipt and no `.taking`, where
the table's folder has one. A marked folder that gets a receipt holds results back.

**Test.** `crates/xorcast/tests/processes/spool/old_folders.rs`.

**Cost.** A folder that is made after the upgrade is still a source, even if it is an archive.

**Second reading.** `a_box_with_an_empty_disk_leaves_alone_what_its_spool_shows_was_ignored` later gained a wait for its last file to leave the spool. A second reader
(a model) found that justified. A receipt may be taken before a file that it names, and the test's single `submit` was then rightly refused. The wait fails
if the file is never taken, and the assertions are unchanged.
