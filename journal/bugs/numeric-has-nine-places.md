# A plain `numeric` rounded to nine places

**Found by** an independent tester (a model), and as what was left of [an earlier fix](numeric-has-three-places.md).

**How it showed.** Over the PostgreSQL port, the float 1e-12 was 0 as a `numeric`, `max(n::numeric)::text` was `20.000000000`, and `round(201::numeric / 200, 2)` was 1.
`::numeric[]` and `array_length(a, 1::int)` were refused. So were a product of four, and a recursive query that multiplies. An epoch lost its last digit even as `numeric(16, 6)`.

**Cause.** A column has one number of places, and nothing checked that a value fitted them.

**Fix.** A float or a text gets 20 places, and fails if it needs more, unless it is in a test or the query rounds anything: refusing there stopped `round(sum(x::numeric), 2)` at the first 1e-17. A product is worked out in 76 digits and held to the same places.
A large `DOUBLE` keeps 16 digits. One pass over the plan mends text, rounding and long constants, in place of the rewriting of the SQL's text.

**Test.** `test_a_plain_numeric_loses_no_digit` in `tests/postgres/clients_check.py`, of which 20 cases failed.

**Cost.** Such a value has 18 digits before its point, where it had 29. A product that keeps 16 digits is rounded at the 20th place.

**Open.** So a test takes 1e-30 for 0. Final zeros differ: a column has spare ones, and a computed value's text has none. `test_known_issue_a_computed_numeric_has_no_final_zeros_as_text`.

**Weighed.** Leaving a float a float: clients would get another type, and `100.1 - 100` would not be 0.1.
