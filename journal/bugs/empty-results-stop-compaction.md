# Empty results with other columns stopped compaction

**Found by.** An independent tester (a model).

**How it showed.** Each volume failed its own check.

**Cause.** An empty range of chunks sorted between two equal ones, so those were read twice.

**Fix.** Ranges sort by both ends.

**Test.** `an_output_without_rows_may_lie_between_those_of_other_columns` in `crates/archive/tests/volumes.rs`.

**Cost.** None.
