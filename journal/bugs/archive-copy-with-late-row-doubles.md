# An archived copy counted twice if its file had a late row

**Found by.** An independent tester (a model).

**How it showed.** The copy came three windows later, and a final result had 1,000 of 500 rows.

**Cause.** By then both its parts were old and shared an object, so neither had the original's digest.

**Fix.** A file's newest window always gets an object of its own.

**Test.** The tester's script, and the file of two windows in `a_compressed_copy_in_an_archive_folder_does_not_count`. No test of ours lets windows
pass between the two.

**Cost.** One more object for a file whose windows are all old.
