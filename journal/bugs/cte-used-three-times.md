# A CTE that was read three times failed

**Found by.** An independent tester (a model).

**How it showed.** The job and the reference run failed with "Stage(0) was not given" once the first stage's result passed 1 MiB.

**Cause.** The last step guessed the stages' sizes from their IDs, and cut the query otherwise than the coordinator had.

**Fix.** It is given the sizes that the coordinator used.

**Test.** `crates/query/tests/query/large.rs`: `a_result_that_is_read_three_times_is_finished_as_it_was_planned`.

**Cost.** Nothing measurable.
