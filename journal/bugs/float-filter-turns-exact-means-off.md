# A test of a float turned exact means off

**Found by.** An independent tester (a model).

**How it showed.** Over PostgreSQL, one `avg` with a FILTER on a DOUBLE made all means and quotients of the query floats, so 2.5 was cast to 2. Also found as `quotient-in-a-row-is-a-float`.

**Cause.** The exact plan ran only if it had fewer uses of floats. Writing a mean as a sum and a count doubled those in its filter, and rows and lists were not looked into.

**Fix.** The exact plan runs whenever a float that is made from an exact quotient, in any way, is rounded, compared or a key.

**Test.** `crates/query/tests/exact_quotients.rs`.

**Cost.** A quotient that is compared with a true float is now exact too, and so must be below 10^18.
