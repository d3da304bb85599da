# Files that were loaded from a dated folder counted twice

**Found by.** An independent tester (a model).

**How it showed.** Neither a copy nor a withdrawn file was in doubt.

**Cause.** Every `name=value` folder went into all digests of the file.

**Fix.** Its content is that of its bytes, unless the table reads a value from a folder.

**Test.** `spool::operators::a_folder_that_gives_a_loaded_file_nothing_hides_neither_its_content_nor_its_name` of the process tests.

**Cost.** None.
