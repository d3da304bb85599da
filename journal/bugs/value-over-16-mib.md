# A value over 16 MiB could not be stored

**Found by.** An independent tester (a model).

**How it showed.** A `string_agg` of 18 MB failed on the cluster, and not in the reference run.

**Cause.** A row is never split, and an object had 16 MiB at most.

**Fix.** An object of one chunk may have 48 MiB. Past that the job fails at once, and the manual has the limit.

**Test.** `crates/xorcast/tests/processes/query_memory.rs`: `a_value_may_be_larger_than_an_object`.

**Cost.** Nothing measurable.
