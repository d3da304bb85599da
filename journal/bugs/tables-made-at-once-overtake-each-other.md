# Clients that made the same table at once ran out of patience

**Found by.** The benchmark on 2,000 boxes, whose 40 machines each make the window's table. It came with [the order of requests](../order-of-requests.md), and no release had it.

**How it showed.** Two of the 40 got "another request of this kind came in between" for 30 s, and gave up.

**Cause.** Each request about a table overtakes all that have read their position before it, even if it changes nothing. So one gets through in each round trip to the log.

**Fix.** A request to make a table that exists can undo nothing, so it is never overtaken. The older condition had that rule already, and now both share it.

**Test.** `crates/book/tests/state/overtaken.rs`: `two_requests_that_make_the_same_table_at_once_both_succeed`.

**Cost.** None.

**Later,** the exemption gave way to [kinds of request](../order-of-requests.md#which-requests-pass-each-other), so that withdrawals of different files pass each other too.
