# A collector switched off all that loads are checked for

**Found by.** An independent tester (a model): `excused-collector-vouches-for-missing-load` and `new-collector-revives-void-zeros`.

**How it showed.** Beside an excused collector, a missing or withdrawn day of history was final and empty. Void results were final again once a collector was announced, or their table dropped.

**Cause.** The rules asked whether the table has a source that owes receipts, not who speaks for the window.

**Fix.** Loads answer for the history before the first receipt. A void result needs somebody's word for its own window, and a dropped table leaves a note of those that have none.

**Test.** `loads::excusing_a_collector_gives_up_no_load_from_before_its_time` of `input`, and the next.

**Cost.** Gaps in such a history need `load --from --to` too.
