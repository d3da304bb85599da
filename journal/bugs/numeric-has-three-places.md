# A plain `numeric` had three places

**Found by** an independent tester (a model).

**How it showed.** Over the PostgreSQL port, `100::numeric::text` gave `100.000`, and `numeric '1.23456'` gave 1.235. The float 1.005 as `numeric(9, 2)` was 1.00, also for `postgres_fdw`.

**Cause.** Every such cast got three places, for the sake of percentiles. A type before a literal was not seen as a cast.

**Attempt that failed.** Every value kept its own places. A tester then showed that `n::numeric > '1.6'` compared with 2, as a quoted constant takes the other side's type.

**Fix.** A number has at least nine places, and its own where it goes straight to text. Percentiles, `round` and `trunc` ask for those that they need. A typed literal is a cast. A float is rounded by its first 15 digits.

**Test.** `test_a_numeric_has_the_places_that_postgresql_gives_it` in `tests/postgres/clients_check.py`.

**Cost.** None. A computed float or text was [mended later](numeric-has-nine-places.md).
