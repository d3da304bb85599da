# Open: a table that is made again forgets a pusher that has never sent a receipt

**Found by.** An independent tester (a model).

**How it showed.** `table feeds` listed it as owing one. After the drop, a job was final without it.

**Cause.** `successor` leaves out such pushers, even where the old table expected receipts.

**Fix.** None yet. `table start-feeding --source .ingest` makes it owed.

**Test.** None yet.

**Cost.** None.
