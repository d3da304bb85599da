# A query was final and empty while the box of the first collector was out of reach

**Found by.** Reading.

**How it showed.** It was left open by [the last fix](first-collector-leaves-a-query-final-and-empty.md).

**Cause.** The grid learns of a collector only through its box, and whoever asks vouches for a table without sources.

**Fix.** Nobody can vouch for a table that has had no input at all. While any box is down, a query of it is provisional.

**Test.** `a_table_without_input_is_not_known_to_be_empty_while_a_box_is_down` in `crates/xorcast/tests/processes/sql.rs`.

**Cost.** One more read of the log for a query that finds no window while a box is down. A table that has been loaded or pushed to gets no such doubt, or none would ever be final on a large grid: there a first collector must be announced.

**Why no more can be done.** Take a table that is loaded or written to over HTTP, and a box that goes out of reach. In one history nothing happens there. In the other, the table's first collector is then started on it.
No byte leaves that box in either, and a collector has no token with which to call another. So every other box sees the same, and the first history must get its final answer: a job completes with up to s boxes down.

- Holding back the collector's acknowledgements until the log knows of it leaves its messages at the broker. The answer lacks them just the same.
- A roll call, as for spools, has every dead box hold back every table that may ever get a collector. That is all tables with a key.

So this is a limit and no bug, and it stands in the promises. The rows come as late rows, and `table start-feeding` beforehand avoids it.
