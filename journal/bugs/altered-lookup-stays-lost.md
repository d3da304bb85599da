# A lost lookup table could not be loaded again

**Found by.** An independent tester (a model).

**How it showed.** After `table alter`, or after 0.3.0 had loaded it, the same file gave `an object can be moved, but not changed`. Also found as
`k27-lost-lookup-of-old-release`.

**Cause.** It was restored as by repair, which needs the same stored bytes.

**Fix.** An entry of its own puts the same files, however they are stored now, in the version's place.

**Test.** `crates/catalog/tests/state/queries.rs`: `the_same_lookup_file_restores_a_lost_version_and_makes_a_new_one_after_a_new_column`.

**Cost.** Nothing measurable.
