# A plan is not charged to its box's memory (open)

**Found by.** Reading.

**How it showed.** With a budget of 512 MiB and four threads, one statement with a constant of 32 MiB took the leader to 380 MiB, and nine of them to
468. One with four constants of 4 MiB took it to 391. No run has passed 512, but with a budget of 128 MiB a box reached 206.

**Cause.** A trial allows 256 MiB whatever the budget. Two queries run at once, and the leader holds each plan as coordinator and as worker. The watch
on resident memory then empties the caches, but cannot shrink a plan.

**Fix.** None.

**Test.** `known_issue_a_plan_that_passes_its_trial_can_take_a_box_past_its_memory` in `crates/xorcast/tests/processes/planning.rs`.

**Cost.** None.

**Tried.** Only measured. Running one costly plan at a time was weighed: it would save the 88 MiB between the first two figures. A trial limit that
follows the budget would make boxes differ in the SQL that they accept. The trial would have to report its peak, and each box reserve that before it
plans.
