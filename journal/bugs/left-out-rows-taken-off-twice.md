# A left-out file's set-aside rows were taken off twice

**Found by.** The service simulation, seeds 133 and 426.

**How it showed.** A provisional job's `set_aside_rows` was wrong.

**Cause.** The scheduler sent one sum for all left-out files. One that was withdrawn before the pin had already left the window's sum.

**Fix.** It sends a count for each file, and the pin takes off only those that are still listed.

**Test.** `readings::the_set_aside_rows_of_a_left_out_file_are_not_taken_off_again_once_it_has_gone` of `input`.

**Cost.** A submission names such a file twice.
