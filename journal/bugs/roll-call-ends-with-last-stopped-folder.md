# A table stopped waiting for silent boxes when its last spool was stopped

**Found by.** An independent tester (a model).

**How it showed.** A table's only collector moved to a box that was cut off, and the old source was stopped. Windows were final with a stream's rows alone.

**Cause.** Silent boxes were counted on only while some folder fed the table.

**Fix.** A table notes that it had a spool when a source is stopped, and stays open to every box.

**Test.** `silent_boxes_may_still_feed_a_table_whose_only_spool_was_stopped` in `crates/input/tests/rules/feeders.rs`, and the naive model.

**Cost.** A table that has moved from spools to streams waits for silent boxes until it is altered to `sources = 'announced'`.
