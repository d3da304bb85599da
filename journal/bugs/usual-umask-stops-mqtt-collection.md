# With the usual umask, a box could not remove its collector's files

**Found by.** An independent tester (a model).

**How it showed.** It wrote their first MiB again every 2 s.

**Cause.** The folders followed the umask, and the box wrote before it knew that it could remove.

**Fix.** The collector gives the group its rights. The box checks first, and names a folder that it cannot list or change.

**Test.** `tests/streams/senders_check.py`: `test_the_boxs_group_may_take_the_files_whatever_the_umask`.

**Cost.** None.
