# Open: a file that was spooled under two names can be withdrawn by only one

**Found by.** The standing check.

**How it showed.** In `outages standing` a collector spooled a wrong file as `X.csv` and `X.again.csv`. Both left the spool. `withdraw` of `X.csv` was
refused seven times with "has no file". The window stayed provisional in all five schedules, rightly, for a file that no receipt names. No result was
wrong.

**Cause.** The second name was listed first, and the name of a copy is not kept.

**Fix.** None yet. `withdraw` also takes the file's digest, and `audit export` shows the listed name.

**Test.** `known_issue_a_file_that_was_spooled_under_two_names_is_withdrawn_only_by_the_first` in `crates/catalog/tests/state/receipts.rs`. The standing
check sends 2% of files twice, so it meets this only now and then.

**Cost.** None.
