# A day plus an interval forgot the zone

**Found by.** An independent tester (a model), in the fix for [dates beside instants](date-beside-an-instant-forgets-the-zone.md).

**How it showed.** In `local >= day AND local < day + INTERVAL '1 day'`, the first bound was midnight in the instant's zone and the second in UTC. A day in Paris had 25 or 26 hours.

**Cause.** That sum is a `TIMESTAMP`, as is `date_trunc` of a date, and the type says UTC.

**Fix.** A timestamp that a statement makes of dates and constants alone meets an instant as a date does. `crates/query/src/sql/time/dated.rs` follows it through subqueries, joins, aggregates and series.

**Test.** `a_time_that_is_made_of_dates_is_read_in_an_instants_zone` in `crates/query/tests/zones.rs`.

**Cost.** Such statements give other values than in 0.8.0. Only those with a named zone pay for the walk. Once the sum is stored in a result, or put into a row or a list, it is a time in UTC like any other.
