# A quotient by a parameter was a float

**Found by.** An independent tester (a model).

**How it showed.** Over PostgreSQL, `floor(kw / $1)` gave bin 2 for 3 if the parameter had no type.

**Cause.** The value stayed in quotes, and text is no exact number.

**Fix.** A number in quotes is an exact term of a quotient.

**Test.** `a_number_in_quotes_divides_exactly` in `crates/query/tests/exact_quotients.rs`.

**Cost.** None.
