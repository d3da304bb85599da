# `write-off` is refused while 0.6.0 leads (a stated limit)

**Found by** reading the code.

**How it showed.** It said only that the leader did not answer, so a client could go on to a box with 0.6.0.

**Cause.** Only the leader runs it, and 0.6.0 has no such service.

**Fix.** The refusal is final, and says to upgrade the boxes that are up.

**Test.** `known_issue_a_write_off_is_refused_until_the_leader_is_upgraded_from_0_6_0` in `crates/node/tests/node/upgrade.rs`. Boxes of cluster version 1 that give no answer for the service stand in for 0.6.0.

**Cost.** None.

**Tried.** Weighed: letting the box that is asked do it. Boxes with 0.6.0 cannot be asked to read a file, so [one box's view](write-off-trusts-one-box.md) would decide again what is given up.
