# `ingest` listed one file's rows under another's digest

**Found by.** An independent tester (a model).

**How it showed.** A file was replaced while it was parsed. Its longer version was then "acknowledged before", and the final answer had 1,000,000 rows
of 1,500,000.

**Cause.** A pushed file is opened once to parse it, and again to hash it.

**Fix.** It is listed only if its inode, length and time of change are the same after the last reading as before the first.

**Test.** `a_file_that_is_replaced_while_it_is_read_is_not_listed` in `crates/node/tests/node/pushes.rs`.

**Cost.** Nothing measurable.
