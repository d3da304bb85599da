# One key's map output could not be pulled

**Found by.** An independent tester (a model).

**How it showed.** A map that gave one task over 64 MiB from one unit of input failed the job.

**Cause.** A reply held at least one whole unit. Behind that, a window over texts from `md5` or a cast kept every buffer that it had seen.

**Fix.** A long stream comes in pieces, under one digest. Texts are never Arrow views.

**Test.** `crates/xorcast/tests/processes/query_memory.rs`: `one_keys_map_output_may_be_larger_than_a_message`.

**Cost.** The server builds such a stream once for each 32 MiB.
