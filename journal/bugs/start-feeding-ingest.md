# `start-feeding --source .ingest` did nothing

**Found by.** An independent tester (a model).

**How it showed.** It exited with 0, and the window was final without that pusher.

**Cause.** A pusher counted only once it had sent a file or a receipt.

**Fix.** An announced pusher counts until it is stopped, also for jobs by hand.

**Test.** `crates/catalog/tests/state/sources.rs`: `a_pusher_that_an_operator_has_announced_is_owed_until_it_is_stopped`.

**Cost.** Nothing measurable.
