# 12.000 was read as 12 beside whole numbers

**Found by.** An independent tester (a model).

**How it showed.** A German file had `950` and `12.000` in a `BIGINT` column, and no fraction to show its decimal mark.

**Cause.** A fraction of zeros is allowed in an integer.

**Fix.** While no mark is declared or shown, such a cell is refused if its column also has numbers without places.

**Test.** `a_point_that_may_group_thousands_is_not_read_as_a_fraction_of_zero` in `crates/table/tests/values.rs`. Without the fix it read 12.

**Cost.** A column with nothing but round thousands has the bytes of one with three places, and is still read so. Declare the marks.
