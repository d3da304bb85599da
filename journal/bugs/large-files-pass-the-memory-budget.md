# Large files took small boxes past their memory

**Found by.** An independent tester (a model).

**How it showed.** Files of 2 million readings under the main job took boxes of 128 MiB to 150 to 205.

**Cause.** A file was sorted 64 MiB at a time, with a pile of as much again, whatever the box's memory. So were the results that a job reads.

**Fix.** Each is an eighth of `memory_mib`, and 64 MiB at most.

**Test.** `a_files_sort_keeps_to_a_quarter_of_a_small_boxs_memory` in `crates/query/tests/query/large.rs`.

**Cost.** None from the default of 512 MiB on. Below it, a file that needs several sorts may compress worse, and its chunks depend on `memory_mib`.

**Not built.** A sort that takes what is free just then. A lost file that comes again must give the chunks that it gave before.

**Checked since.** A file of 2 million rows that a box of 512 MiB had stored, under this release and under 0.8.0, was sent again through boxes of 128 and 192 MiB, also after all its copies were lost. It counted once each time, since a file is known by its bytes. A repair rebuilds chunks from shards, and reads no file.

**Still open.** After an `ALTER TABLE`, the log takes other chunks for another reading. The window then runs again, with the same answer. If the file had been lost, earlier jobs cannot be audited. A digest of the rows would tell, but only tables without a key have one.
