# Long entries filled the voters' memory

**Found by.** An independent tester (a model).

**How it showed.** After 1,200 queries of 200 kB every voter had 640 MiB of 512.

**Cause.** The log kept 2,000 to 4,000 entries in memory, whatever their size. The state kept each query's text too.

**Fix.** A snapshot is also taken after 16 MiB, and at most 8 MiB are kept behind it (`compaction.rs`). The state bounds the text that it keeps.

**Test.** `a_few_long_entries_are_compacted_like_many_short_ones` in `crates/catalog/tests/cluster/transfers.rs`.

**Cost.** Nothing measurable.
