# Instants of several zones were all given one

**Found by.** An independent tester (a model). Also found as `k06-zone-from-column`.

**How it showed.** A `CASE` of Paris and New York gave every row the hour of the last branch. An instant whose zone came from a column had the date of
UTC.

**Cause.** The zone is part of a column's type, and two types were silently made one.

**Fix.** Such instants get a type that names no zone. They compare and print as before, and whatever needs their zone is refused.

**Test.** `the_day_of_an_instant_that_has_no_one_zone`.

**Cost.** Queries that took the UTC day of such an instant must now say `AT TIME ZONE 'UTC'`.
