# A read token saw a cell in another's failed query

**Found by.** An independent tester (a model).

**How it showed.** The reason quoted the value that could not be cast.

**Cause.** Only the output was checked for its owner.

**Fix.** A query's reason and the details of its timeline are for its own token and admins.

**Test.** `the_reason_of_a_failed_query_is_only_for_who_asked` in `crates/xorcast/tests/processes/api.rs`.

**Cost.** None.
