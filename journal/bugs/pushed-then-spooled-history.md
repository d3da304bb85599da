# A pushed window was short while the spool listed the same file

**Found by.** An independent tester (a model).

**How it showed.** Final answers were 1 for 61 until the spool's last entry.

**Cause.** The first entry retired the pushed listing, and no receipt waited for the file again.

**Fix.** Each window that loses such a listing waits until all of the file is in.

**Test.** `crates/catalog/tests/state/repeats.rs`: `a_pushed_window_is_not_whole_while_the_spool_lists_the_same_file_in_parts`.

**Cost.** Nothing measurable.
