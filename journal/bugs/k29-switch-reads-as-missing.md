# Switched meters read as missing

**Found by.** An independent tester (a model).

**How it showed.** After half of a feeder's meters were moved in a lookup table, its share was 0.5.

**Cause.** Counts were compared across versions of a lookup table.

**Fix.** Results with another version count like those with other SQL: they can only rule out a share of 0. Live shares still compare across versions.

**Test.** `crates/book/tests/state/yardsticks.rs`: `counts_by_another_version_of_a_lookup_table_prove_no_loss`.

**Cost.** In the first window after a new version, a key that has fallen has no share, nor has any key of a provisional result.
