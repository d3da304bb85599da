# Columns without aliases got other names

**Found by** an independent tester (a model).

**How it showed.** Old results had NULL for an aggregate under `SELECT *` that differs from another only in a cast.

**Cause.** The header showed the planner's marks, which had changed.

**Fix.** The header comes from a reading of its own, which spells a clash as release 0.6.0 does.

**Test.** The unit tests of `crates/query/src/sql/mod.rs`.

**Cost.** Such a query is parsed up to twice more.
