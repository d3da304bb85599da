# A pusher of a departed box owed receipts again after `stop-feeding`

**Found by.** An independent tester (a model).

**How it showed.** The window stayed provisional until the command was repeated.

**Cause.** The pusher had only inherited refused files, so it did not count yet and was not stopped. Withdrawing one made it count.

**Fix.** Stopping a whole box stops such a source too.

**Test.** `crates/catalog/tests/state/departed.rs`: `a_pusher_that_had_only_inherited_a_refused_file_stays_stopped_when_that_is_withdrawn`.

**Cost.** None.
