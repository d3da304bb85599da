# The upgrade forgot a named collector

**Found by.** An independent tester (a model).

**How it showed.** Its box came back late, and windows were final with 5 of 10 rows.

**Cause.** The conversion renamed `@south`, and left the new source to its box.

**Fix.** It makes both.

**Test.** `a_folder_whose_name_now_stands_for_one_source_of_the_grid_stays_owed` in `crates/legacy/tests/migration/untraced.rs`.

**Cost.** None.
