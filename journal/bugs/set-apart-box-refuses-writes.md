# A box that was set apart refused writes, so its live figures stood still

**Found by.** The simulator's test below, after changes to the link and the log had shifted its run. The weakness is older.

**How it showed.** With 90% loss on the uplink, the segment's live figures lagged by 154 s. Its box refused every write for over a minute: "the leader did not answer in time".

**Cause.** A write asks the log for its table's definition once the last answer is 3 s old. Only a box without a leader went by what it last knew. This one heard its leader often enough, and got no answer in 10 s.

**Fix.** A box that is set apart waits 1 s for the answer, and then does as one that is cut off. This was first made in 433a1012, and taken out until a change of the table had been tested with it.

**Test.** `live_figures_of_a_segment_that_is_set_apart_have_a_streams_unlisted_rows` in `crates/sim/src/streams/stories/live.rs` has its case of 90% again. Two stories in `definitions.rs` alter and drop the table meanwhile.

**Cost.** Such a box may read a write by an outdated definition, and marks its rows as unconfirmed, as on any island. A write there may still take a second.
