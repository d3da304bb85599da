# A box with other time-zone rules stored local times by its own

**Found by.** Reading.

**How it showed.** It was not seen in a run. Such a box was left out of jobs, but its rows were in final results.

**Cause.** Only stages compared the rules.

**Fix.** A box takes a file of a table with a `time_zone` only if its rules are those that the leader has recorded.

**Test.** `a_box_with_other_zone_rules_than_the_leader_takes_no_local_times` in `crates/node/tests/node/pushes.rs`.

**Cost.** One read of the log for each such pushed file, and one a minute for a spool. While the rules are being renewed, such a table's results are provisional.

**Tried.** A check before each spooled file. Storing then waited for the leader, which a test of a paused leader showed.
