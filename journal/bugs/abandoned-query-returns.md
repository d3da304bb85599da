# A query that had lost its client ran again under every new leader

**Found by.** An independent tester (a model), by reading.

**How it showed.** Not seen on real boxes. A query that takes boxes past their memory also kills the box that would cancel it when its client hangs
up.

**Cause.** A new leader took up every unfinished job.

**Fix.** It takes up a query that is over 10 minutes old only once a client asks for that job, and fails it if none does for a minute.

**Test.** `a_new_leader_takes_up_an_old_or_attached_query_only_if_a_client_asks_for_it` in `crates/node/tests/node/operations.rs`.

**Cost.** Until it is 10 minutes old, a query of `/v1/queries` still runs under every leader.

**Tried.** Counting changes of leader against a job was weighed. Ordinary faults would then fail a query that somebody waits for.
