# A join on long texts overran its boxes and failed

**Found by.** An independent tester (a model).

**How it showed.** Of ten joins over 400 MB of texts that compress to under 1 MiB, seven failed, and boxes of 512 MiB reached 826. An earlier run reached 1,480.

**Cause.** A side is copied to every box by its stored size, and a map cannot spill.

**Fix.** That rows are about as small as they are stored is now a bet (`SHORT_ROWS_BET`). A side with over 64 MiB of text loses it at once, and so does any step of a query with a join that lacks memory. The job then goes on with every join shuffled. A lookup also opens chunks by their bytes.
All ten then committed, and the largest box had 506 MiB (one run).

**Test.** `test_a_join_on_long_texts_that_compress_well` in `tests/streams/ways_in_check.py`.

**Cost.** A query with a join that lacks memory for another reason runs twice before it fails.

**Weighed.** Keeping each file's decoded size in the log would not cover what is stored already.
