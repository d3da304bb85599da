# Readable files were left out, and never repaired

**Found by.** An independent tester (a model).

**How it showed.** A job by hand read 300 rows. The schedule read 100, and `doctor` called two files unreadable.

**Cause.** Surveys, schedules and islands took a negative margin for "cannot be read".

**Fix.** Keepers say which chunks they have whole, and such an object is repaired first. Schedules and islands try an object that may be whole, and ask its keepers if the work fails.

**Test.** `a_file_that_is_whole_on_a_box_is_called_short_and_repaired` in `crates/node/tests/node/upkeep/losses.rs`.

**Cost.** Where the whole copies are gone too, one job fails before the file is left out.
