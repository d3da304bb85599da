# Two tables' conflicting rows were not added

**Found by.** An independent tester (a model).

**How it showed.** A job over tables with 7 and 5 reported 7.

**Cause.** It took the highest count of any stage.

**Fix.** It takes the highest for each table, and adds those. If scans read different parts of one table, the first reads the keys of all.

**Test.** `crates/xorcast/tests/processes/keys.rs`: `conflicting_rows_of_two_tables_add_up_and_outlast_a_querys_own_choice_of_rows`.

**Cost.** That scan shuffles more.
