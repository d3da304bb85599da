# A tiny float was 0 as a plain `numeric` in a test

**Found by.** Reading.

**How it showed.** Over the PostgreSQL port, `f::numeric > 0` was false for 1e-30.

**Cause.** A test rounds a `numeric` to 20 places, where a select list refuses it.

**Fix.** A float is cut to 20 places, and does not end in 0 if that dropped something. It then compares rightly with any number of fewer places.

**Test.** `test_a_tiny_numeric_is_not_zero_in_a_test`.

**Still open.** Two values that differ only past the 20th place are equal, and a product is still rounded: `test_known_issue_a_test_rounds_a_numeric_to_20_places`. That needs a type whose values have their own places.
