# A mended file was refused as a copy

**Found by.** An independent tester (a model).

**How it showed.** One digit differed, in the first of its two windows. It came through another folder, and was set aside as having the same rows.

**Cause.** One part with the same digests was enough.

**Fix.** All parts that were packed alike must have the same digests.

**Test.** `a_file_with_another_value_in_an_earlier_window_is_no_copy` in `crates/xorcast/tests/processes/spool/duplicates.rs`. Without the fix
the second file is refused.

**Cost.** Late rows that were packed otherwise are compared only by their number and bytes.
