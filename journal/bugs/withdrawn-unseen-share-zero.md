# A lost file that was withdrawn left its other windows with the share 0

**Found by.** An independent tester (a model).

**How it showed.** Two receipts named a file that never came. After a `withdraw` in one window, the other was final with 10 of 900 rows, and said that
nothing was missing.

**Cause.** The withdrawal ended the wait in all windows, but counted as giving something up in one.

**Fix.** It is struck off in every window that awaits it.

**Test.** `crates/catalog/tests/state/withdrawn_files.rs`: `a_file_that_is_withdrawn_before_it_comes_is_given_up_in_all_its_windows`.

**Cost.** Nothing measurable.
