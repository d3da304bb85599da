# With a quarter of the boxes left, no job commits (open), and nothing said why

**Found by.** An independent tester (a model).

**How it showed.** A segment of 25 boxes was cut off from two of 4. The log served and took files, but no result came.

**Cause.** More than a quarter of all boxes must note a job, so that any three quarters know of it after a power cut.

**Fix.** The leader's log says so, as do the promises and the runbook. **The wait remains.** With fewer witnesses, a job ID could be used twice.

**Test.** `known_issue_a_quarter_of_the_boxes_commits_no_job_though_it_has_every_voter` in `crates/node/tests/node/segments.rs`.

**Cost.** None.

**Tried.** Weighed: having the log record a smaller set of witnesses while boxes are away. A start from old disks would not know of that record, and the three quarters that it hears may be just the boxes that were away.

A trial committed without the wait, on 4 boxes of 16. Then the three voters returned on old disks while the fourth box was away. The log started by itself, and the ID got a second output.
It is kept as `a_quarter_of_the_boxes_are_too_few_witnesses_since_their_commit_could_be_forgotten_unnoticed` in `crates/catalog/tests/cluster/identity.rs`.
