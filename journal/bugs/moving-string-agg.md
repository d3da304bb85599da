# string_agg over a moving frame failed

**Found by.** An independent tester (a model).

**How it showed.** The job was accepted, and failed with "`retract_batch` is not implemented". So did `bool_or` and `bit_or`.

**Cause.** DataFusion's accumulators cannot take a row out again.

**Fix.** `bool_or` and `bool_and` become `max` and `min`. The others keep the frame's rows, and fold them afresh.

**Test.** The last case of `tests/sql/windows.test`.

**Cost.** Time in proportion to the frame, for each row.
