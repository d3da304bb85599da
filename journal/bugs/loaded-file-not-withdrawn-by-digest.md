# A file from a dated folder answered to neither its name nor its SHA-256

**Found by.** An independent tester (a model).

**How it showed.** `withdraw` said that there was no such file.

**Cause.** Both had the folders in them.

**Fix.** If no file answers, the box tries the content and the end of the name.

**Test.** `spool::operators::a_folder_that_gives_a_loaded_file_nothing_hides_neither_its_content_nor_its_name` of the process tests.

**Cost.** None.
