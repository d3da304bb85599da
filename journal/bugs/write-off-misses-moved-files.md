# `write-off` left files that had moved to the lost segment

**Found by** an independent tester (a model).

**How it showed.** On a grid that was restored into fewer segments, files stayed lost after the runbook, and `backup` failed.

**Cause.** A file keeps the number of the segment that took it in, and `write-off` went by that.

**Fix.** It also takes files with half of their keepers or more on that segment or out of the grid. That missed files which a drain had spread over eight keepers
(`write-off-misses-files-after-drain`), so it also takes those whose other keepers are too few to rebuild them.

**Test.** `a_file_is_written_off_with_the_segment_that_it_has_moved_to`, and the one before it.

**Cost.** None.
