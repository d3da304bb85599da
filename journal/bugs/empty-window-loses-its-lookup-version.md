# A window that was given up could not run again when its file turned up

**Found by** an independent tester (a model): `empty-window-loses-its-lookup-version`.

**Cause.** Only a window's readings kept its lookup version, and it had none.

**Fix.** Such a version is kept like those that only roll-ups have read: the newest 32 of each table. Past that, `doctor` asks for a backfill.

**Test.** `a_lookup_version_stays_for_a_window_that_was_given_up`.

**Cost.** Empty windows and roll-ups share those 32.

**Rejected.** Keeping all: an empty window never expires, so nothing would bound them.
