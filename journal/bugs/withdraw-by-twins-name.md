# A file that was spooled under two names could be withdrawn by only one

**Found by.** The standing check.

**How it showed.** In `outages standing` a collector spooled a wrong file as `X.csv` and `X.again.csv`. Both left the spool. `withdraw` of `X.csv` was
refused seven times with "has no file". The window stayed provisional in all five schedules, rightly, for a file that no receipt names. No result was
wrong.

**Cause.** The second name was listed first, and the name of a copy was not kept.

**Fix.** The log keeps the names of a file that comes, or is refused, under several. A withdrawal by the other name is a repeat.

**Test.** `crates/catalog/tests/state/withdrawals.rs`: `a_file_that_came_under_two_names_is_withdrawn_by_either`, which got "has no file" before.

**Cost.** Up to 8,192 such names for each table, until their files expire. Past that, the oldest go by their first name or their digest.
