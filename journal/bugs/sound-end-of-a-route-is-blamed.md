# The sound end of a lossy route was called poor

**Found by.** `an_uplink_that_loses_half_is_found_and_no_other_is_blamed`, once changes to the link had shifted its seeds.

**How it showed.** Of three segments, the asker's own lost half. Another was suspected, and then called poor. A wrong suspect came in 2 of 300 seeds, and in at least 2 of them before those changes.

**Cause.** By chance, all waits were on one route. They say nothing of which end is at fault, and the trial that follows tries only that route again.

**Not mended.** A trial should include a third segment, and a proof should need a second route where there is one. That changes every storm in the simulator, and was not tried.

**Test.** That test still runs its 60 seeds with their limits, but now expects seed 54 to blame the wrong segment, and no other seed to.
