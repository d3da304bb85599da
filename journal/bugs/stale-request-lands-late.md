# A paused box could land a request after its own repeat

**Found by.** Reading.

**How it showed.** Not seen in a run. A `withdraw`, `stop-feeding`, `cancel` or `schedule set` would undo what the operator had done since.

**Cause.** The client's repeat through another box is another proposal, and nothing tied either to the state that it was meant for.

**Fix.** An operator's change carries the log's position from when it was asked for. It does nothing if the audit trail has had the same deed since,
or any change of that schedule.

**Test.** `crates/catalog/tests/state/overtaken.rs`: `a_stale_copy_of_a_request_undoes_nothing_that_followed_its_repeat`. With the entry's condition
ignored, the stale copy changed the state.

**Cost.** One more read for each such request. A box that is paused before it reads the position relies on seeing that its client has gone.
