# A withdrawn load went on vouching for its own windows

**Found by.** An independent tester (a model).

**How it showed.** A misdated forecast was withdrawn, and its window was then final with no forecast at all.

**Cause.** The window's mark that a load has rows of it outlived those rows.

**Fix.** The mark counts only while the window has rows, or they were written off.

**Test.** `loads::a_window_waits_for_the_namesake_of_each_withdrawn_file` of `input`.

**Cost.** Such a window stays provisional until a load, a receipt or `table declare-lost` reaches it.
