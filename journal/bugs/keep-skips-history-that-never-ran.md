# History below an expired result never ran

**Found by.** An independent tester (a model).

**How it showed.** An older hour that was loaded second got no result and no roll-up.

**Cause.** One mark said that all before it had expired.

**Fix.** From cluster version 2 on, only windows that have run expire.

**Test.** `crates/book/tests/state/yardsticks.rs`: `history_that_is_older_than_an_expired_result_runs_is_rolled_up_and_expires_in_its_turn`.

**Cost.** A range for each run of expired windows. What lies below the mark of version 1 stays expired.

**Tried.** At first a query without a start still began at the mark, and was final without that history. A tester found it. It now reads every kept range.
