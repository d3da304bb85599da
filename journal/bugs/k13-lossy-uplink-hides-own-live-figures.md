# Behind a lossy uplink, live figures lack the segment's own files (open)

**Found by.** An independent tester (a model).

**How it showed.** With 75% loss, a box got only the leader's figures, without its own segment.

**Cause.** It hears the leader often enough never to be adrift, and the leader leaves a poor segment out.

**Fix.** None.

**Test.** `crates/sim/tests/storms.rs`: `known_issue_live_figures_behind_a_lossy_uplink_lack_its_own_segment`.

**Cost.** None.

**Tried.** Designed, and not built: the segment becomes an island for live results alone. Its boxes must agree on that, keep their jobs and offers to themselves, and go on delivering to the log meanwhile. Today one flag decides all of it.
