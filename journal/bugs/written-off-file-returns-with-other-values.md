# A written-off file returned with other values

**Found by.** An independent tester (a model).

**How it showed.** Its result stayed current with 1, and queries gave 1,000.

**Cause.** It was read by later options, and got its old digest.

**Fix.** [The first sound reading is the file](../first-reading.md).

**Test.** `spool::resending::a_copy_that_takes_the_place_of_one_out_of_reach_is_read_by_the_options_of_the_first` of the process tests.

**Cost.** A file that comes again after an `ALTER` is parsed and stored twice.
