# Revisions left their answers on every owner

**Found by.** An independent tester (a model).

**How it showed.** After four schedules and seven small late files, idle boxes of 128 MiB had 154 to 175.

**Cause.** An owner keeps its last eight answers for each charter, of up to 8 MiB each, so that a second asker gets the first one's. They were in no budget, and went only with the charter.

**Fix.** A finished answer takes its room from the budget, or is dropped. It is the first thing to be evicted, and it goes when a job ends, since it may name results that were stored under that job.

**Test.** `the_answers_that_owners_keep_are_in_the_budget_and_give_way` in `crates/job/tests/waves/rounds.rs`. Nothing tests that they go with a job.

**Cost.** A delegate that asks after an eviction has the share reduced again.
