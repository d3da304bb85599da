# A query was final and empty while a collector that had returned held its rows

**Found by.** An independent tester (a model).

**How it showed.** Its source had been stopped. It said `collecting` and acknowledged a message, while its box was paused.

**Cause.** Only a new source's first mark made the windows wait.

**Fix.** Every mark with which a collector begins or returns does, and the collector says `collecting` only once the box has taken it.

**Test.** `test_nor_once_it_has_returned_after_its_source_was_stopped` in `tests/streams/senders_check.py`.

**Cost.** A collector that connects again undoes `stop-feeding`, as its first message would. On an island it warns after 10 s.
