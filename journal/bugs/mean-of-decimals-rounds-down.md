# `round(avg(d), 2)` was a cent under PostgreSQL's

**Found by.** An independent tester (a model).

**How it showed.** Over the PostgreSQL port, 59 of 300 means and 162 of 600 halves of a `DECIMAL` column differed.

**Cause.** They are floats here, and were rounded as a `numeric` only in SQL that cast to one.

**Fix.** On that port, a value that is made only of exact numbers is rounded by its decimal digits (`query/src/sql/postgres/rounding.rs`).

**Test.** `test_a_mean_or_quotient_of_decimals_rounds_as_a_numeric`.

**Cost.** The first version left out `IN` and `EXISTS`, so that a value differed from itself (`rounding-differs-within-one-query`). A `round` without places, and a query that calls `grouping`, round as before. Jobs and `xorcast sql` still round as DuckDB does, so that committed outputs can be reproduced.
