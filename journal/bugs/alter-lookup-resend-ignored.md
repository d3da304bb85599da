# A lookup table's new column stayed empty

**Found by.** An independent tester (a model).

**How it showed.** Its file was sent again after `table alter`, and was said to have been acknowledged before.

**Cause.** Equal contents were never a new version.

**Fix.** They are, if the version is older than the table's definition and they are stored otherwise.

**Test.** `crates/catalog/tests/state/queries.rs`: `the_same_lookup_file_restores_a_lost_version_and_makes_a_new_one_after_a_new_column`.

**Cost.** Nothing measurable.
