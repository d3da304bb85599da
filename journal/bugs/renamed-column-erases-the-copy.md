# A change of columns erased the copy, or stopped the follower

**Found by.** An independent tester (a model).

**How it showed.** A revision came as NULLs. Also found as `changed-type-stops-the-follower` and `webhook-rows-are-of-another-job`.

**Cause.** Rows came from `results.NAME`, which has the window's present result in the schedule's present columns.

**Fix.** They come from the job that the change names, in its columns. See [followers](../followers.md).

**Test.** `test_a_revision_keeps_the_columns_of_its_own_sql` in `tests/results/history_check.py`.

**Cost.** None.
