# The line protocol changed values

**Found by.** An independent tester (a model).

**How it showed.** Two tags that differ by a backslash became one, `1e999` became infinity, and `1.` was refused.

**Cause.** The library follows version 3 of the protocol, and gives numbers as floats.

**Fix.** Our parser gives every value as text, to the reader of files.

**Test.** `crates/table/tests/writes.rs`: `lines_are_read_as_their_senders_mean_them`.

**Cost.** A tag with two backslashes in a row now keeps both, so it is another key than before, and its line counts twice if it is sent again after the upgrade. That is **open**, with a `known_issue_` test in the same file.
Going by the cluster version would only move the change to the finalizing. Having each table of 0.6.0 keep the old reading would go on making two meters one there, which loses readings.
