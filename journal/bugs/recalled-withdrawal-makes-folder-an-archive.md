# A recalled withdrawal made a folder an archive

**Found by.** The naive model. An independent tester (a model) then showed it on real processes.

**How it showed.** A recovery recalled a withdrawal from a folder that the log knew as undecided. The folder went and came back with a file, and the window was final without that.

**Cause.** An undecided folder that went was kept as an archive if the log knew any file of it, as it now did of the withdrawn one.

**Fix.** It is forgotten like any other. Only an operator's word makes an archive.

**Test.** `a_folder_that_goes_and_comes_back_is_neither_new_nor_an_archive` in `crates/naive/tests/histories.rs`.

**Cost.** None.
