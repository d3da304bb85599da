# `dismiss` withdrew a refused file in favour of a cut one

**Found by.** An independent tester (a model).

**How it showed.** The cut file had every listed row, and no receipt named it. When it was withdrawn too, the final result had no rows.

**Cause.** Any listed file could stand in.

**Fix.** Only one that a receipt names can, if its source sends receipts. The first try asked that of every source, which an existing test caught.

**Test.** `crates/catalog/tests/state/mending.rs`: `a_file_that_no_receipt_names_stands_in_for_no_refused_one`. Without the fix it was offered. An
older test of copies now sends a receipt.

**Cost.** `dismiss` is refused until the further receipt has come.

**Second reading.** A second reader (a model) found that receipt justified. Without it, `a_file_gives_way_only_to_a_copy_that_still_counts_in_all_its_windows` asked for
this very bug. The receipt names all three candidates, so it rules none out, and every assertion is unchanged. The new test covers the case without a receipt.
