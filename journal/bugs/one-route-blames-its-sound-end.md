# Waits on one route could get its sound end called poor

**Found by.** `an_uplink_that_loses_half_is_found_and_no_other_is_blamed` in `crates/schedule/src/cutoff/poor/tests.rs`, after changes to the link had shifted its seeds.

**How it showed.** With half of one uplink's frames lost, the overdue messages sometimes all lay between that segment and one other. Of 400 seeds on three and five segments, seven had the sound end as the suspect, and three called it poor.

**Cause.** The suspect's trial went over the same route, and so failed too.

**Fix.** The other end is tried with up to three third segments, and nobody is blamed until it has passed. If it fails, its own waits soon name it. A segment whose boxes are silent needs no such trial.

**Test.** The same, which again allows no wrong suspect.

**Cost.** One more question, or half a second, before a verdict that rests on one route.

**Tried.** At first one pass cleared the other end for 8 s, which left one wrong verdict in 400. Counting silent boxes as failing did not mend that: the lossy end had passed by chance. A later trial that fails now undoes a pass.
