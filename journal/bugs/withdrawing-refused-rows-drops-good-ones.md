# Withdrawing set-aside rows took out their whole file

**Found by.** An independent tester (a model).

**How it showed.** The final result had 30 of 330 readings.

**Cause.** `withdraw` took `NAME-rows~DIGEST` for a name of the file.

**Fix.** It refuses that name if the file has listed rows, and gives the two commands that may be meant.

**Test.** `withdrawals::the_name_of_rows_that_were_set_aside_does_not_take_out_their_file` of `input`.

**Cost.** None.
