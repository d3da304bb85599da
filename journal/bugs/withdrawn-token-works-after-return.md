# A withdrawn token worked on a box that had returned

**Found by.** An independent tester (a model).

**How it showed.** It dropped a table 10 s after the box was ready.

**Cause.** The box served by its old roster until its next look, up to 30 s later.

**Fix.** After a start, a pause or any change of leader, clients' work stands still until the box has compared rosters with the leader. See [news that a box has missed](../missed-news.md).

**Test.** `a_box_that_returns_refuses_a_withdrawn_token_from_its_first_request` in `crates/xorcast/tests/processes/deployment/returns.rs`.

**Cost.** A round trip after each election, and a small call to a neighbour every 3 s.
