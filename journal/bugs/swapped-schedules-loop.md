# Two schedules that changed places revised each other without end

**Found by.** An independent tester (a model).

**How it showed.** Three new final results came each second, each wrong anew.

**Cause.** A schedule reads only those made before it, but its windows keep earlier SQL, and a source can be removed and made again.

**Fix.** The log notes which results each schedule has ever read. `schedule set` is refused if some window behind its sources still reads its own
results.

**Test.** `two_schedules_change_places_only_when_no_window_would_then_revise_its_own_input` in `crates/schedule/src/history/tests.rs`.

**Cost.** The first start of this release reads all jobs once more, if there are roll-ups.

A backfill is refused likewise, for schedules that changed places before the upgrade:
`schedules_that_changed_places_before_an_upgrade_are_not_backfilled_into_a_circle`. A circle that already runs ends only by a backfill of the reader.
