# While s was being lowered, `doctor` was never content and `drain` did not end

**Found by.** An independent tester (a model).

**How it showed.** A restarted box stored each new file by the lower s, and the leader, which had not restarted, called each short of copies.

**Cause.** The leader surveyed by the s that it had started with.

**Fix.** It surveys by the roster's s, if that is lower.

**Test.** `copies_are_judged_by_a_lowered_s_before_the_leader_restarts` in `crates/xorcast/tests/processes/deployment/changes.rs`. Before the fix
the leader went on asking for 2.

**Cost.** Nothing measurable.
