# The window after a storm had no live figures

**Found by.** The storm benchmark on 300 boxes (K38).

**How it showed.** Three segments came back with a backlog, and the open window's figures did not come before its close.

**Cause.** Two showed in the simulator. Readers had asked about the storm's windows in the last 100 s, so each part of the backlog set off live jobs for those, in the loop that also runs the open window's rounds.
And a first request waited for a round over all the newest files, which queued behind the backlog, though the last round had the spared segments' files. A failed first look was suspected, and played no part there.

**Fix.** Closed windows have a loop of their own. A first request that has waited 5 s gets figures for the last round's files, by the present SQL and withdrawals.

**Test.** `xorcast-sim --backlog`, and two of its seeds in `crates/sim/tests/storms.rs`. The slowest of twelve seeds took 22 s before, and 11.6 s after.

**Cost.** The round that is under way then begins again, once for each such request.
