# `COPY` read the repeated hour in pieces

**Found by.** An independent tester (a model).

**How it showed.** It confirmed 72,000 readings and kept 60,000, where `load` refused the same bytes.

**Cause.** Every 256 KiB had a reader of its own.

**Fix.** A statement's cells wait on the disk, and one reader reads them all.

**Test.** `tests/streams/senders_check.py`: `test_a_long_copy_is_read_as_one_file`.

**Cost.** A long `COPY` takes its size on the box's disk for a while, and is read only once it has all come.

**Tried.** Batches that ignore the pieces. They changed the digest by which a request is known, so one that was repeated over the upgrade counted twice.
