# `(a, b) NOT IN`, `= ALL` and a moving median grew with the square of their rows

**Found by.** The project's own checks, and by reading.

**How it showed.** `(a, b) NOT IN (...)` held one side in one task. `= ALL` and `<> ANY` compared every row with every row. A moving median read its
whole frame again for each row.

**Cause.** Each was left to a general operator.

**Fix.** Rows without a NULL are joined by key, and only the others are compared with all. `= ALL` and `<> ANY` need only the least and the greatest
value. A moving percentile keeps its frame in order.

**Test.** `rows_are_sought_among_many_without_pairing_them` and `a_median_moves_without_reading_its_frame_again`.

`<> ANY` and the median gave no answer in 25 s on the program before the fix. Release 0.4.0 refuses a `NOT IN` of that form.

**Cost.** Nothing measurable.
