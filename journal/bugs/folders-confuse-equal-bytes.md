# Equal bytes under `name=value` folders were confused

**Found by.** An independent tester (a model).

**How it showed.** A partitioned copy in a dated folder counted twice. A result kept a withdrawn file whose bytes had come under another feeder. After `ADD PRIMARY KEY`, pushing one twin dropped the other.

**Cause.** A load took all folders for content, and a push none.

**Fix.** Content has just the folders that give values. A reading is named by its folders too. Pushes under different folders are never split into one file.

**Test.** `spool::resending::a_folder_that_gives_no_value_does_not_hide_a_copy_beside_one_that_does` of the process tests. In `input`, `readings::pushes_under_two_folders_are_not_split_into_one_file` and the one above it.

**Cost.** None.
