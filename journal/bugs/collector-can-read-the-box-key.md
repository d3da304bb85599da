# A collector could read the box's keys

**Found by.** An independent tester (a model).

**How it showed.** The manual gave `box.toml` to the group that collectors join.

**Cause.** One group served both.

**Fix.** Only the box's user can read the file. The package mends an existing one.

**Test.** `crates/xorcast/tests/processes/packaging.rs`.

**Cost.** None.
