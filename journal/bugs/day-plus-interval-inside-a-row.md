# A day plus an interval forgot the zone inside a row or a list

**Found by.** Reading.

**How it showed.** `(local, 1) = (day + INTERVAL '1 day', 1)` was false at that midnight in Paris.

**Cause.** [The walk that finds such timestamps](day-plus-interval-forgets-the-zone.md) gave one origin for a whole value, and none for a row.

**Fix.** It gives one for each plain part, and follows a field out of its row. So such a part is treated as a date is: read in the zone where the row is written out, and refused where it is a column.

**Test.** `inside_a_row_or_a_list_a_time_that_is_made_of_dates_is_read_in_the_zone_or_refused` in `crates/query/tests/zones.rs`.

**Cost.** A column of such rows or lists beside an instant is refused, where it gave a wrong answer.

**Not mended.** A stored result's column is a `TIMESTAMP`, and nothing in it tells a midnight in no zone from one in UTC. That would take a new type in results and in every client.
