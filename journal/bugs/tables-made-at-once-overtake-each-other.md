# Clients that made the same table at once ran out of patience

**Found by.** The benchmark on 2,000 boxes, whose 40 machines each make the window's table. It came with [the order of requests](../order-of-requests.md), and no release had it.

**How it showed.** Two of the 40 got "another request of this kind came in between" for 30 s, and gave up.

**Cause.** Each request about a table overtakes all that have read their position before it, even if it changes nothing. So one gets through in each round trip to the log.

**Fix.** A request to make a table that exists can undo nothing, so it is never overtaken. The older condition had that rule already, and now both share it.

**Test.** `crates/book/tests/state/overtaken.rs`: `two_requests_that_make_the_same_table_at_once_both_succeed`.

**Cost.** None.

**Still open.** Other requests about one table, such as withdrawals of different files, pass one at a time too. The log would have to know which of them commute. To order them by the positions that they were handed does not help, since clients that ask together are handed the same.
