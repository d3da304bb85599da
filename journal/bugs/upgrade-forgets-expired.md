# Windows that expired under 0.3.0 counted as empty

**Found by.** An independent tester (a model).

**How it showed.** After the upgrade, a range with two expired windows of four gave 10 of 20 rows as final.

**Cause.** 0.3.0 left no trace of a pushed table's expired windows. And until a table's next file, the log did not know the length of its windows, so
a range had only those with files.

**Fix.** If such a table has outlived a retention, by the audit trail, all before its oldest window counts as expired. The leader tells the log each
old table's window length. Until then a range's first window stands for the rest.

**Test.** `crates/catalog/tests/state/calendar.rs`: `windows_that_expired_under_0_3_0_are_not_taken_for_empty`.

**Cost.** A query that reaches back before such a table's oldest window needs `--provisional`. A pushed table of which 0.3.0 left no window at all
still passes for never fed: nothing tells the two apart.
