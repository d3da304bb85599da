# Two re-imaged boxes that reached only each other kept their old settings

**Found by.** An independent tester (a model).

**How it showed.** They went on with s = 3 after they had got the present roster.

**Cause.** Each took the other's answer for proof that it had not started behind.

**Fix.** Only the log's leader gives that proof. Every box asks it once after a start. Settings that it fetches until then, from any box, make it start again.

**Test.** `two_boxes_that_at_first_reach_only_each_other_take_the_present_s` in `crates/xorcast/tests/processes/deployment/settings.rs`. Before the fix both kept their s.

**Cost.** One request to the leader for each start. After a power cut the full grid spreads those over 8 s.

**Tried.** Weighed and not built: waiting for answers from most boxes, which two of three re-imaged boxes are, and comparing the change's time with the
start's, which a re-imaged box without a link has no clock for.
