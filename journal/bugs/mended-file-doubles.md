# The remedy for a refused file doubled its rows

**Found by.** An independent tester (a model).

**How it showed.** A file had 20 of 900 rows without a time. It was reported as refused, mended as the manual says, and the final result had 1,780
rows.

**Cause.** Its 880 good rows had been listed, though the file was not acknowledged.

**Fix.** A file with over 1% of such rows is refused whole, like any other that cannot be read, and is kept whole in `refused/`.

**Test.** `crates/xorcast/tests/processes/spool/refusals.rs`: `a_file_with_many_wild_times_is_refused_whole_so_that_its_mended_copy_counts_once`.

**Cost.** Provisional results lack the good rows of such a file until it is mended, and name its box.

**Tried.** Keeping the good rows and having `dismiss` take them out. It cannot know whether the mended file has all the rows or only the 20.
