# An expired window could not be filled again after a withdrawal

**Found by.** An independent tester (a model).

**How it showed.** Its result stayed void.

**Cause.** It needed a receipt or as many rows as before.

**Fix.** After a withdrawal, all its other files will do.

**Test.** `loads::an_expired_window_is_filled_again_by_all_its_files_but_a_withdrawn_one` of `input`.

**Cost.** None.
