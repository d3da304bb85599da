# A folder that fed again was taken for a new source

**Found by.** The naive model. An independent tester (a model) then showed it on real processes.

**How it showed.** A box's own folder stopped being a source when a folder inside it became one. It fed again, and did not owe a window that had been final meanwhile.

**Cause.** A source without files or receipts counted as new.

**Fix.** The log notes that the folder was a source, and it is never new again.

**Test.** `a_folder_that_goes_and_comes_back_is_neither_new_nor_an_archive` in `crates/naive/tests/histories.rs`.

**Cost.** It owes receipts for that time, or needs a `declare-lost`. A folder that stopped being a source before version 4 has no such note.
