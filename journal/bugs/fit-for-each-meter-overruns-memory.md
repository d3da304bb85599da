# A fit for each meter took every box to four times its memory

**Found by.** An independent tester (a model).

**How it showed.** `regr_ridge` of 32 inputs, grouped by 30,000 meters of two rows each, took boxes of 128 MiB to 536, and then failed as out of memory.

**Cause.** A group's first row made its 595 exact sums, about 60 kB. Batches, partial states and spills are all bounded by the bytes of rows, on the assumption that a state is not far larger than what went into it.

**Fix.** A group keeps its rows until it has two for each term, and only then makes sums. The sums are exact, so the fit has the same bits either way.

**Test.** `fits_of_many_small_groups_take_little_more_memory_than_their_rows` in `crates/query/tests/query/large.rs`.

**Cost.** A growing frame sums its first 66 rows at most anew for each of them.

**Not built.** A fold that states the size of a group, so that batches are cut to fit. The states would still have been shuffled and spilled, at a hundred times the size of their rows.
