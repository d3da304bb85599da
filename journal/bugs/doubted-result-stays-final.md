# A doubled result was still served after its first box had left

**Found by.** An independent tester (a model).

**How it showed.** New jobs were refused, but the schedule went on serving 200 of 100 rows as final.

**Cause.** The new [rule for equal files](../equal-files.md) no longer dropped that copy, and so no longer marked the jobs that held both.

**Fix.** They are marked wherever a departure had marked them before. **Open:** other doubts leave an earlier result final until the operator answers, since for two
collectors it is right.

**Test.** `crates/catalog/tests/state/equal_files.rs`: `a_result_with_the_last_file_of_a_box_that_leaves_and_its_equal_is_withheld`.

**Cost.** If both files count, the window runs again after `dismiss --keep-rows`.
