# A forced recovery cleared a warning by an old rating

**Found by.** An independent tester (a model).

**How it showed.** The next result read ratings that the grid knew to be replaced, and ended a true warning.

**Cause.** Nothing looked at unconfirmed tables.

**Fix.** No key is cleared while a newest result in the chain reads one.

**Test.** `nothing_is_cleared_over_a_table_that_is_not_confirmed` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** Warnings stay until `xorcast confirm`.
