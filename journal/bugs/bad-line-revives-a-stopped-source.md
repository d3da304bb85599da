# One refused line made a stopped source owe again

**Found by.** An independent tester (a model), in a fix that was not yet released.

**How it showed.** A source that `table stop-feeding` had ended sent one line without a time, and got a 400. No later window of its table became final.

**Cause.** Since 085aac25 such lines count against a source that exists. A stopped one passed for that, and any word from a source ends its stop.

**Fix.** The box asks the log whether the source is stopped (`stream/src/request.rs`).

That still let a batch through which had a good line for another table, as a second tester found. It is now asked for each table.

**Test.** `test_a_write_that_is_refused_whole_revives_no_stopped_source` in `tests/streams/ways_in_check.py`.

**Cost.** A read of the log for each write that has no good line. A box that is without the log still goes by the sources that it has heard.
