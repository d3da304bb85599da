# A stored day plus an interval forgot the zone

**Found by.** Reading, after [the same within a statement](day-plus-interval-forgets-the-zone.md).

**How it showed.** A schedule stored `day + INTERVAL '1 day'`. Read from `results.NAME`, it was midnight in UTC beside an instant of Paris, and in a subquery it was midnight there.

**Cause.** The column is a `TIMESTAMP`, and nothing said what it was made of.

**Fix.** It needs no new type, as was [feared](day-plus-interval-inside-a-row.md). A result's columns already carry notes, such as an instant's zone, and there is now one for this. A roll-up keeps it as it keeps a zone. A table in which other SQL stored other times lacks it, as a `UNION` of the two would.

**Test.** `a_stored_time_that_is_made_of_dates_is_read_in_an_instants_zone` in `crates/xorcast/tests/processes/stored_zones.rs`.

**Cost.** One more walk of a plan whose output has a time. While a roll-up reads such a column, the schedule below cannot change it to another kind of time. A roll-up that 0.8.0 set keeps its reading until it is set again.
