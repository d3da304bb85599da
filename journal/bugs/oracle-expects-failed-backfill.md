# The simulator expected a backfill that had failed to take effect

**Found by.** The simulator.

**How it showed.** Service seeds 703392 and 706293 at 2978603 ended with "window is whole, but its result is ...". So did seed 1700501 at a4ad91b.

**Cause.** The oracle was wrong, and the product right. In the first two seeds the lookup table was loaded again, and a backfill was granted while the
window lacked a file. Its job failed on its query, as the reference run does. By the manual the window then keeps its lookup version, and its last
result was final and had every row. The oracle asked for the backfill's version all the same.

**Fix.** The older version is accepted only if a job of that schedule and window, pinned after the backfill and with its version, has failed as the
reference run does. The result must still be later than the backfill.

**Test.** With only this change, both seeds pass on 2978603's code. `crates/sim/tests/service.rs` has no seed for it, since a seed's course changes
with the product. The sweeps are in [the fault checks](../fault-checks.md).

**Cost.** Nothing measurable.

**Second reading.** A second reader (a model) found the old check wrong: the manual of 0.4.0 already said that a window keeps what it had if its backfill's
job fails. The new one excuses only that case, on the oracle's own reference run, and still asks for a later, final result with every row.
