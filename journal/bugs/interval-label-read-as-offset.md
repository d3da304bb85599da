# `10:00-10:15` was read as 10:00 at an offset of -10:15

**Found by.** An independent tester (a model).

**How it showed.** Rows that were labelled with their interval moved by hours.

**Cause.** Such a label is also valid ISO 8601.

**Fix.** A time without seconds is refused if its offset is one that no zone has, or if all such cells of a block would be intervals of one length,
with different starts. A pattern with `%z` says that they are offsets.

**Test.** `the_label_of_an_interval_is_not_taken_for_an_offset` in `crates/table/tests/values.rs`. Without the fix the file was read.

**Cost.** Nothing measurable.

**Tried.** Refusing a file of one such time, if it would be an interval of a usual length. That refused three files a day of a collector in New York,
whose `04:45-05:00` has the same bytes. In the end [both are refused](two-meanings.md) until the table declares.
