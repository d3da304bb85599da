# A local time as a parameter was read as UTC, if the client had described the statement

**Found by.** An independent tester (a model).

**How it showed.** pg8000 got 0 rows where psycopg and a literal got 544.

**Cause.** The inferred type cast the text in UTC. A bare text takes the zone of what it meets.

**Fix.** A time that comes as text, with no type from the client, stays a bare text. Such a client's `ts - $1` with a time was
[mended later](date-plus-parameter-adds-seconds.md).

**Test.** `crates/postgres/src/parameters.rs`: `a_time_that_comes_as_text_without_a_type_keeps_none`. It was not run without the fix, but the tester's
script was.

**Cost.** Nothing measurable.
