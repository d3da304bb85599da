# A file that was sent again changed the input of a committed result

**Found by.** An independent tester (a model).

**How it showed.** After `SET (null = '-999')` and a failover, the result said -994 and was current. A new job gave 5.

**Cause.** A copy that its keepers did not confirm got the objects of the new delivery, which was read by other options.

**Fix.** [The first sound reading is the file](../first-reading.md).

**Test.** `spool::resending::a_copy_that_takes_the_place_of_one_out_of_reach_is_read_by_the_options_of_the_first` of the process tests.

**Cost.** A file that comes again after an `ALTER` is parsed and stored twice.
