# A withdrawn load went on vouching for its own windows

**Found by.** An independent tester (a model).

**How it showed.** A misdated forecast was withdrawn, and its window was then final with no forecast at all.

**Cause.** The window's mark that a load has rows of it outlived those rows.

**Fix.** A withdrawal that leaves a window without rows clears the mark.

**Test.** `loads::a_load_vouches_for_its_own_window_only_while_that_has_rows` of `input`.

**Cost.** Unless it lies between other loads, such a window stays provisional until a load or a receipt reaches it.
