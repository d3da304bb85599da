# The survey of sealed files never ended

**Found by.** An independent tester (a model).

**How it showed.** A re-imaged box got none of its 672 packs.

**Cause.** Each manifest took a round trip, and the time limit threw the work away.

**Fix.** Sixteen share a round trip. A survey outlives its request, and the next request gets its repairs.

**Test.** `a_box_is_refilled_though_...` in `crates/node/tests/node/upkeep/manifests.rs`.

**Cost.** Sixteen manifests in memory.
