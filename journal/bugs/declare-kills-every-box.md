# One DECLARE took all of a box's memory

**Found by.** An independent tester (a model).

**How it showed.** 120 kB with a write token.

**Cause.** An array's type was repeated for each item, while parsing, before the role was checked.

**Fix.** The query is translated only when it runs, for `postgres_fdw` alone, and a type has 32 bytes at most.

**Test.** `a_long_type_is_not_repeated_for_each_item`.

**Cost.** None.
