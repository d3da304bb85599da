# NOT IN ran out of memory in one task

**Found by.** An independent tester (a model).

**How it showed.** `a OR x NOT IN (...)`, `IN` as a value and a correlated `NOT IN` failed over a million rows.

**Cause.** A join that must see NULLs had no key, and went to one task.

**Fix.** A correlated one is split by its correlation. The others are a plain join by the value, with the subquery's counts of rows and of NULLs
beside it.

**Test.** `crates/query/tests/query/large.rs`: `in_and_not_in_are_split_by_key_wherever_they_stand`.

**Cost.** One more small stage. `(a, b) NOT IN (...)` still goes to one task, and fails as the query's own fault if it does not fit.
