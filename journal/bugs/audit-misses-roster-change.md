# A revocation was missing from the audit log

**Found by.** An independent tester (a model).

**How it showed.** The leader was revoked, and `apply` followed before there was a new one. Only the second change was recorded.

**Cause.** A leader noted only the newest roster's change.

**Fix.** A roster carries the 64 changes before its own, and the leader notes all that follow the last one in the log.

**Test.** `changes_that_are_made_while_no_box_leads_all_reach_the_audit_log` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** A few kB in a roster.
