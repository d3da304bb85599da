# JDBC's local times moved by the client's offset

**Found by.** An independent tester (a model).

**How it showed.** On a machine in Paris, a `LocalDateTime` of 10:00 found the row of 09:00. A date failed the job.

**Cause.** The driver adds its offset to both, and counts on PostgreSQL to pass over it. Our cast converts to UTC.

**Fix.** The offset is dropped from a parameter that is typed `timestamp` or `date`.

**Test.** `test_the_offset_that_jdbc_adds_to_a_date_or_a_local_time_is_passed_over` in `tests/postgres/clients_check.py`. Without the fix the first
case was false.

**Cost.** Nothing measurable.

**Tried.** A time with an offset and no type stays an instant, as a literal is. node-postgres sends its instants so, and JDBC's `setTimestamp` has the
same bytes.

It was also dropped from a date that has no type, as `setDate` sends it. An independent tester (a model) showed that this cut a text such as `2027-01-05 -01`,
and moved midnight beside an instant. So the place of such a parameter is now inferred first, and decides: `test_a_date_from_jdbc_without_a_type_is_read_by_its_place`.
Without that it was refused. It costs one more planning of the statement.
