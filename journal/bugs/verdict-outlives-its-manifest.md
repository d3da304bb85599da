# A verdict outlived the manifest that it had missed

**Found by.** The simulator, in storm 4100038, once first jobs waited for boxes behind a lossy uplink.

**How it showed.** A job that was pinned at the cut-off left out a poor segment's newest files, read its older ones, and missed the deadline.

**Cause.** The older files were sealed in a manifest that the leader had not fetched, so they counted as sound. The job fetched it, but the scheduler kept its verdict for 10 s. An earlier first job had mostly hidden that.

**Fix.** A verdict holds only until the leader has a manifest that it missed.

**Test.** `crates/sim/tests/storms.rs`: `a_leader_behind_a_lossy_uplink_leaves_a_successor`.

**Cost.** None seen.
