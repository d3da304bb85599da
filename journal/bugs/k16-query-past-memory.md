# A query took boxes far past their memory

**Found by.** An independent tester (a model).

**How it showed.** One group's `array_agg`, a `string_agg`, a long frame or `range(300000)` for each row took a box of 128 MiB past 512 (also
`query-kills-boxes`).

**Cause.** DataFusion reports only part of what it allocates, functions ran on 8,192 rows at once whatever they gave, and a heavy key's map output was
read back whole.

**Fix.** The allocator counts what each thread holds. A call that holds three times its share is stopped once the box has nothing to spare. Plans with
functions that can swell get their rows in slices, sized by what the last slice cost, and such a function measures its result first. Map output and
spilled lists are read a bounded number of bytes at a time. See [the decision](../query-memory.md).

**Test.** `crates/xorcast/tests/processes/query_memory.rs`: `a_list_that_cannot_spill_fails_the_job_and_no_box`. `crates/query/tests/query/large.rs`:
`values_that_swell_are_made_a_few_rows_at_a_time_or_refused`.

**Cost.** Plans with such functions do not use the operators that work on runs. A value of `repeat` and its like has a limit of 32 MiB.

**Tried.** Stopping at twice the share failed a plain `lag` over one large partition.
