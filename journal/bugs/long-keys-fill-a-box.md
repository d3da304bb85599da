# Grouping by texts of a megabyte took a box to twice its budget

**Found by.** An independent tester (a model).

**How it showed.** The box that printed the result reached 1,140 MiB of 512, and the job failed.

**Cause.** A heap profile showed it. Stored results were read in batches of 64 KiB of chunks, counted as they are stored. These texts compress ten thousand times, so one batch had all 480 MB, twice.

**Fix.** A batch also ends at 1 MiB of decoded values.

**Test.** `crates/codec/tests/long_texts.rs`.

**Cost.** None.
