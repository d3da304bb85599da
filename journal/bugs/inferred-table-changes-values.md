# `table infer` chose types that change values

**Found by.** An independent tester (a model).

**How it showed.** Long IDs merged, `1,234` became 1.234, the region NA became NULL, and folders' names were lost. It also chose day and month for dates with dots, and took `2027010510` for Unix seconds.

**Cause.** Any type that read every cell would do, and only some rival patterns were tried.

**Fix.** Each of these stays text, with a note. Folders become columns.

**Test.** `crates/table/tests/guesses.rs`: `an_inferred_type_gives_every_cell_back`.

**Cost.** None.
