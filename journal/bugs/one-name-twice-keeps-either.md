# Of two values for one column, either was kept

**Found by.** An independent tester (a model).

**How it showed.** `P` and `p` gave 0.31 for 1,500. A field named like a tag merged two meters. Lines of one key with different fields lost all but one after a 204.

**Cause.** A cell that was set could be set again, and nothing compared the rows of a write.

**Fix.** Such a row is bad. So is a line whose time differs from its field for the time column, and a later row of a key whose fields neither include nor are among the earlier ones.

**Test.** `crates/table/tests/writes.rs`: `no_value_gives_way_to_another_unsaid`.

**Cost.** A hash for each row of a write. Rows of one key in different writes still conflict.
