# A query was final and empty while the box of the first collector was out of reach

**Found by.** Reading.

**How it showed.** It was left open by [the last fix](first-collector-leaves-a-query-final-and-empty.md).

**Cause.** The grid learns of a collector only through its box, and whoever asks vouches for a table without sources.

**Fix.** Nobody can vouch for a table that has had no input at all. While any box is down, a query of it is provisional.

**Test.** `a_table_without_input_is_not_known_to_be_empty_while_a_box_is_down` in `crates/xorcast/tests/processes/sql.rs`.

**Cost.** One more read of the log for a query that finds no window while a box is down. A table that has been loaded or pushed to gets no such doubt, or none would ever be final on a large grid: there a first collector must be announced.
