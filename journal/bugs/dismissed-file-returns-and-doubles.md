# A dismissed file counted beside its mended copy

**Found by.** An independent tester (a model).

**How it showed.** The final result had 600 rows for 300.

**Cause.** A dismissal only struck the file off its receipt.

**Fix.** The table remembers the bytes, and they are in doubt if they come from any source.

**Test.** `tombstones::a_dismissed_file_that_can_be_read_after_all_may_repeat_its_mended_copy` of `input`.

**Cost.** A dismissed file that is moved back on purpose needs `--keep-rows`.
