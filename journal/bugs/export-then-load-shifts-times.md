# Our own Parquet moved back by an interval when it was loaded

**Found by.** An independent tester (a model).

**How it showed.** An export came back 15 minutes early. A correction that a query made replaced the reading before.

**Cause.** Only audit exports said that their times are stored ones.

**Fix.** Every Parquet file of ours has always named its writer, and `interval_end_seconds` is not applied to those. So no output's bytes change, and old exports load rightly too.

**Test.** `tests/streams/senders_check.py`: `test_an_export_loads_back_as_it_was`.

**Cost.** A query must give starts, even if it reads a table that stores ends. CSV outputs have no place for such a mark.
