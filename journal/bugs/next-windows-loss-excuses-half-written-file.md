# Declaring the next window lost admitted a half-written file

**Found by.** An independent tester (a model).

**How it showed.** The final result had 30 rows for 20.

**Cause.** An excuse held for all earlier windows of the file, also those whose receipt left it out.

**Fix.** It holds for just the windows that were declared lost and have no receipt.

**Test.** `debts::the_loss_of_one_window_excuses_no_file_in_another_that_has_its_receipt` of `input`.

**Cost.** Late rows in a file of the lost window need `dismiss --keep-rows --file`: nothing tells them from a half-written file. The simulator's operator now does that for sound files.
