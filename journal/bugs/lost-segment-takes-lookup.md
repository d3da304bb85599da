# The loss of one segment took the lookup table of all

**Found by.** An independent tester (a model).

**How it showed.** The segment through which a register had been loaded was cut off. No other segment got a result.

**Cause.** A lookup table was stored like a file of a window, on one segment.

**Fix.** When it is loaded, other segments get enough shards to read it, and two more.

**Test.** `a_lookup_table_outlasts_the_segment_that_loaded_it` in `crates/vault/tests/vault/survival.rs`.

**Cost.** A lookup table crosses the backhaul once more, and a little over. [Repair](lookup-loaded-again-stays-local.md) makes up for far shards that it lacks.

**Tried.** Weighed, not built: whole copies as for an output would take s + 1 times its size, and the versions that are stored have shards.
