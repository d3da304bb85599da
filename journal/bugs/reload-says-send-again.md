# A load for an added column was told to come again for ever

**Found by.** An independent tester (a model).

**How it showed.** One bad cell in that column gave "send them again", with no file or cure.

**Cause.** The log's word to the box was passed on to the user.

**Fix.** A load explains it as a push does, and names the file.

**Test.** `spool::resending::a_load_whose_added_column_has_a_bad_value_is_told_the_file_and_the_cure` of the process tests.

**Cost.** None.
