# A file was acknowledged though it would not outlast its segment

**Found by.** Reading the manual.

**How it showed.** Its table had `survive = 'segment'`, and no other segment took a shard.

**Cause.** The put left that to repair.

**Fix.** It tries other boxes twice more, and then refuses.

**Test.** `input_is_not_acknowledged_until_it_would_outlast_its_segment` in `crates/node/tests/node/upkeep/far.rs`.

**Cost.** Such a table takes no files while the other segments take no shards.
