# Large files took small boxes past their memory

**Found by.** An independent tester (a model).

**How it showed.** Files of 2 million readings under the main job took boxes of 128 MiB to 150 to 205.

**Cause.** A file was sorted 64 MiB at a time, with a pile of as much again, whatever the box's memory. So were the results that a job reads.

**Fix.** Each is an eighth of `memory_mib`, and 64 MiB at most.

**Test.** `a_files_sort_keeps_to_a_quarter_of_a_small_boxs_memory` in `crates/query/tests/query/large.rs`.

**Cost.** None from the default of 512 MiB on. Below it, a file that needs several sorts may compress worse, and its chunks depend on `memory_mib`.

**Not built.** A sort that takes what is free just then. A lost file that comes again must give the chunks that it gave before.
