# Waiting queries of a live result filled a box

**Found by.** An independent tester (a model).

**How it showed.** 200 queries at once, each joining `live.NAME` with a lookup table, took a box of 128 MiB past 256.

**Cause.** Each planned and loaded its input, and only then queued for the processor. And all that came at once missed the cache, so each read the live result for itself.

**Fix.** It first takes its turn in the 16 MiB that small queries share. Its 30 s now begin with that turn. Live results are read one at a time, and the next asker finds the first one's.

**Test.** `queries_of_a_live_result_wait_before_they_load_their_input` in `crates/xorcast/tests/processes/query_memory.rs`.

**Cost.** Small queries can wait for a large one of these. They did so for the thread before.

**Tried.** The turn alone. The box still passed 256 MiB, as 100,000 keys take 8 MB once they are read.
