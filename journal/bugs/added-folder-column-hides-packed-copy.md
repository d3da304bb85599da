# A column for a folder hid a loaded file's compressed copy

**Found by.** An independent tester (a model): `added-folder-column-hides-packed-copy`. 0.6.0 did not have it.

**How it showed.** A file under `site=N/` was compressed, and loaded again after `ADD COLUMN site`. Its rows counted twice.

**Cause.** [A fix](loaded-copy-in-dated-folder-doubles.md) made a file's content depend on the folders that its table reads just then.

**Fix.** The box also gives the content by fewer of those columns. If the log has such a file under the same folders, the two are equal.

**Test.** `test_a_column_that_is_added_for_a_folder_hides_no_packed_copy` in `tests/loads/files_check.py`.

**Cost.** One more digest in a load's entry for each folder that gives a value.
