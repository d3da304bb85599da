# A comma at the end of each line let `1,5` be read as 1

**Found by.** An independent tester (a model).

**How it showed.** Below `meter,kw,`, each row such as `A,1,5,` gave 1 kW.

**Cause.** The 5 fell under the header's empty last cell, and the row's own empty last cell was allowed on top.

**Fix.** A row that has more cells than the header may fill only the named ones.

**Test.** `a_delimiter_at_the_end_of_each_line_hides_no_decimal_comma` in `crates/table/tests/csv_files.rs`. Without the fix it read 1.

**Cost.** Nothing measurable.
