# A withdrawn batch got 204, and was not stored

**Found by.** An independent tester (a model).

**How it showed.** A later query had none of its rows.

**Cause.** It made a file with the same bytes, and the log's refusal was taken for success.

**Fix.** The box then lists the rows as another file. Only pages that a crash has brought back stay withdrawn.

**Test.** `a_withdrawn_batch_counts_when_it_is_sent_again` in `crates/sim/src/streams/stories/hand_over.rs`.

**Cost.** None.
