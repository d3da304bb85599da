# Live figures behind a lossy uplink lacked the segment's own files

**Found by.** An independent tester (a model), from the known issues.

**How it showed.** With 65% to 95% loss, a segment's boxes gave the leader's figures, which had none of their files.

**Cause.** The leader left the segment out as poor. The segment heard of the leader too often to be adrift.

**Fix.** The leader tells a poor segment so each second. For 30 s after each word, that is an island by itself for live results, and goes on delivering to the log. A verdict of the segment's own was rejected: on a backbone that is lossy all over, every segment would part from the rest.

**Open.** A stream offers its rows only while adrift, so here they count once the log has listed them.

**Test.** `crates/sim/tests/storms.rs`: `live_figures_behind_a_lossy_uplink_have_its_own_segment`.

**Cost.** That segment's live figures lack the other segments, and its waiting files are broadcast twice.
