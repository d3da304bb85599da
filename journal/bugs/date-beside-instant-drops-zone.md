# An instant that met a date, or stood in quotes, was taken for a clock reading

**Found by.** An independent tester (a model).

**How it showed.** `coalesce(ended, DATE '9999-01-01') AT TIME ZONE 'Europe/Paris'` gave 09:00 for 11:00. So did `'2027-01-05T10:00:00Z' AT TIME ZONE
...`, and a series from a date to an instant.

**Cause.** DataFusion's common type of a date and an instant has no zone. Text was always cast to `TIMESTAMP`.

**Fix.** A date beside an instant is first cast to its midnight, and a series that ends at an instant is of instants. Text in quotes that has a zone
is an instant. Computed text with a zone fails the job, and `VALUES` that mix the two are refused.

**Test.** `an_instant_stays_one_beside_a_date_and_in_quotes` in `crates/query/tests/zones.rs`, and `an_instant_is_not_taken_for_a_clock_reading`. Both
failed without the fix.

**Cost.** A date beside an instant of a named zone leaves it no one zone, as a `TIMESTAMP` does, so its hour is refused.
