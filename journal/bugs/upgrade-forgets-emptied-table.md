# After the upgrade, expired windows passed for empty

**Found by.** An independent tester (a model).

**How it showed.** A job was final with 10 of 20 rows.

**Cause.** The conversion has no clock, and dropped the note that waited for one.

**Fix.** All windows without files count as expired, until the first `Age` takes back those that are too young.

**Test.** `the_windows_of_a_table_that_has_none_left_count_as_expired_unless_it_is_young` in `crates/legacy/tests/migration/untraced.rs`.

**Cost.** Such a table has no final result for the first seconds.
