# A repeated load mixed two readings of one file

**Found by.** An independent tester (a model).

**How it showed.** After `SET (time_zone)` and during a cut, a repeat lost 8 readings and doubled 8.

**Cause.** New objects took the place of unconfirmed ones wherever the row counts agreed.

**Fix.** [The first sound reading is the file](../first-reading.md).

**Test.** `spool::resending::a_copy_that_takes_the_place_of_one_out_of_reach_is_read_by_the_options_of_the_first` of the process tests. `spool::resending::options_for_later_files_neither_refuse_an_earlier_one_nor_add_to_it` of the process tests.

**Cost.** A load asks the log once for each file.
