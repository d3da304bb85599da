# A receipt waited for acknowledged files without rows

**Found by.** An independent tester (a model).

**How it showed.** 44 of 300 were said not to have been delivered.

**Cause.** A box's ledger kept 256 of them past their windows.

**Fix.** It also keeps those of the last day, up to the 10,000 that a receipt can name.

**Test.** `crates/catalog/tests/state/expiry.rs`: `a_day_of_files_without_rows_and_the_newest_older_ones_outlast_the_windows_in_which_they_came`.

**Cost.** Nothing measurable.
