# Last month's export could not be loaded a second time

**Found by.** An independent tester (a model). 0.8.0 has it too.

**How it showed.** A file with rows of over 256 windows, all more than 900 windows old, made every box panic when it came again. `load` ended with 4, and did not load the new files beside it.
In a spool the file was tried twice a second without end. A client's own retry after a cut led there too.

**Cause.** The first pass over history wants the 900 windows before now, up to the last plausible one. A file that comes again may have only the windows that it first had, so the range ended before it began.

**Fix.** The pass counts back from now or from the file's last window, whichever is earlier (`ingest/src/history.rs`).

**Test.** `the_first_pass_over_a_file_that_comes_again_takes_its_newest_windows_however_old`, in the same file.

**Cost.** None.
