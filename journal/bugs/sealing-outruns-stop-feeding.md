# Sealing outran `stop-feeding`

**Found by.** An independent tester (a model).

**How it showed.** It failed 13 times over a week of sealed windows.

**Cause.** Manifests came back one by one, and were sealed again after a minute.

**Fix.** Thirteen come back at once. Sealing rests for five minutes after a command that needed many, unless the voters hold a million files.

**Test.** `sealing_does_not_outrun_a_command_that_needs_many_manifests` in `crates/node/tests/node/upkeep/manifests.rs`.

**Cost.** The voters' memory, for that time.
