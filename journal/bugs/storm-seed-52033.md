# Two blows just after a close cost a deadline (open)

**Found by.** `xorcast-sim --storms --seed 52033`.

**How it showed.** The leader's segment was wiped, and another's uplink fell to 64 kbit/s. The window's third job was still running at its deadline.

**Cause.** The second job left out only some files of the thin segment, and was cancelled for one that left out all. Probably the others' shards had been on the wiped segment. That was not confirmed.

**Fix.** None.

**Test.** `crates/sim/tests/storms.rs`: `known_issue_a_storm_can_cost_a_deadline`.

**Cost.** None.
