# Grouping by texts of a megabyte took a box to twice its budget

**Found by.** An independent tester (a model).

**How it showed.** The box that printed the result reached 1,140 MiB of 512, and the job failed. Seven other queries over those rows reached 532 to 839.

**Cause.** Heap profiles showed three. Stored results were read in batches of 64 KiB as they are stored, and these texts compress ten thousand times. A fast reduce held the decoded keys of all its runs, and counted only the runs. A sort gave up to 8,192 rows in one batch.

**Fix.** A batch also ends at 1 MiB of decoded values. A set of runs counts its keys' bytes, and is otherwise done in sections. A sort that has taken 64 MiB of long rows begins again with small batches. The job then committed at 435 MiB, and the seven peaked at 481 (one run each).

**Test.** `crates/codec/tests/long_texts.rs`. Only the tester's script covers the sort.

**Cost.** A sort of many short rows and over 64 MiB of long ones is slow.

[Joins](join-on-long-texts.md) needed more.
