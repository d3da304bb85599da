# A retention that was lowered at the wrong moment could expire windows that a source owed

**Found by.** Reading.

**How it showed.** It was not shown on processes. The gap is up to 5 s, while the leader asks the boxes for their free space.

**Cause.** What is spared is chosen from what is overdue, and the entry went by the retention at its own position.

**Fix.** The entry is refused if a retention was set since that choice.

**Test.** `nothing_expires_by_a_retention_that_was_lowered_after_the_leader_chose_what_to_spare` in `crates/catalog/tests/state/overtaken.rs`.

**Cost.** Such an expiry comes 5 s later.
