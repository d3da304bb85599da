# After any restart, a new leader adopted none of a job's tasks

**Found by.** An independent tester (a model).

**How it showed.** One box restarted during a job, and then the leader changed. The successor adopted no task, and shuffled 58 MB in place of 13.

**Cause.** Finished tasks were kept under the stage's key, and who lacks which copies is part of that.

**Fix.** The key must name the holders, since XOR needs all boxes to cut the same batches. But a task's result depends only on the plan and the rows. So a stage also has a name for those, and stages with one name share their results on each box.

**Test.** `a_new_coordinator_keeps_the_finished_work_though_the_input_is_held_otherwise` in `crates/job/tests/waves/one_off.rs`.

**Cost.** A box maps again, and holds both maps until the earlier tasks have ended.
