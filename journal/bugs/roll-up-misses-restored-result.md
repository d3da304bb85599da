# A roll-up did not follow a revision that a forced recovery restored

**Found by.** Reading.

**How it showed.** A roll-up stayed final over a result that had been revised, and a new one was final over a result whose revision was lost.

**Cause.** A restored result was not noted as a change of `results.NAME`, and a roll-up did not ask whether a successor may have been lost.

**Fix.** It is noted, and a result that is withheld for that reason counts as provisional in `results.NAME`.

**Test.** `a_roll_up_follows_a_revision_that_a_forced_recovery_restores_and_waits_for_one_that_it_lost` in `crates/catalog/tests/state/roll_ups.rs`.

**Cost.** Some restored roll-ups run once more.
