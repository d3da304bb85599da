# The main job reported no conflicting rows

**Found by.** An independent tester (a model).

**How it showed.** Twenty corrections lost, and `conflicting_rows` was 0.

**Cause.** The query's own `row_number() = 1` overwrote the count of the key's step.

**Fix.** Only the key's step counts.

**Test.** `crates/xorcast/tests/processes/keys.rs`: `conflicting_rows_of_two_tables_add_up_and_outlast_a_querys_own_choice_of_rows`.

**Cost.** None.
