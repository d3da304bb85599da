# A wiped manifest held its window up

**Found by.** The simulator, in storm seed 4.

**How it showed.** Two segments were cut off and a third was wiped. A window's job never began, and there was no result by the deadline.

**Cause.** A manifest's keepers were up with empty disks. Keepers were asked for their packs only once a job had its list of files, so the scheduler took the manifest for readable.

**Fix.** A scheduled job that cannot list its files has the keepers of its manifests asked.

**Test.** `crates/sim/tests/storms.rs`: `deadlines_are_kept_in_storms`.

**Cost.** One more question to those keepers at each try.
