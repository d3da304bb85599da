# A query was final over a window that a collector owed

**Found by.** An independent tester (a model).

**How it showed.** An announced collector had delivered the newer of two windows. A query over both gave 20 of 30 as final, with a notice.

**Cause.** The time before a table's first receipt was taken as it is, while the sources' boxes were up.

**Fix.** A range with a start that takes in such a window is provisional. It is still answered, so a dashboard works on a grid's first day. A range without a start asks for what there is, as before.

**Test.** `a_range_from_before_the_first_receipt_is_provisional_until_its_source_is_excused` in `crates/xorcast/tests/processes/sql.rs`.

**Cost.** Such a range stays provisional until `table declare-lost` excuses the sources for that time.
