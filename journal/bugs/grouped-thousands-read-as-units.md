# 12.000 was read as 12 in a column of whole numbers

**Found by.** An independent tester (a model).

**How it showed.** A German file had `950` and `12.000` in a `BIGINT` column, and no fraction to show its decimal mark. So did one with nothing but
round thousands, and a `DECIMAL(p, 0)`.

**Cause.** A fraction of zeros is allowed in an integer.

**Fix.** While no mark is declared or shown, such a cell is refused if its column also has numbers without places. It is also refused unless something
speaks for a decimal point: commas between the cells, or a number in any column whose point cannot be grouping, such as `0.000`.

**Test.** `a_point_that_may_group_thousands_is_not_read_as_a_fraction_of_zero` and
`round_thousands_alone_are_read_as_units_only_if_the_file_shows_its_decimal_mark` in `crates/table/tests/values.rs`. Without the fix both read 12. The
first had a file of `950.000`, `12.000` and `0` between semicolons, which is now refused, so it has commas.

**Cost.** A file with semicolons, tabs or bars, whose only points are those of `1.000` to `999.000`, needs `decimal_mark`.

**Tried.** No rule can close the rest. `A,12.000` is what this program writes for 12 in a `DECIMAL(9, 3)`, and what a German sheet that is saved with
commas writes for 12000. So [both are refused](two-meanings.md) until the table declares.

**Second reading.** A second reader (a model) found that change of the test justified. Its old file may as well be German for 950,000 and 12,000, so it asked for
this bug. The same values still read between commas, and the new test asks for the refusal between semicolons.
