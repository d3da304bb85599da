# JDBC's INSERT threw an error, and counted

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** With `setDate`, every call from the fifth on threw 0100E. A program that tried again doubled those rows.

**Cause.** The protocol's library describes a statement by NoData only if it has no parameters either. So the driver expected rows from an INSERT.

**Fix.** The session describes statements itself.

**Test.** `tests/postgres/tools_check.py`: `test_jdbc_repeats_an_insert_that_it_has_had_described`.

**Cost.** None.
