# A box that was set apart refused writes, so its live figures stood still

**Found by.** The simulator's test below, after changes to the link and the log had shifted its run. The weakness is older.

**How it showed.** With 90% loss on the uplink, the segment's live figures lagged by 154 s. Its box refused every write for over a minute: "the leader did not answer in time".

**Cause.** A write asks the log for its table's definition once the last answer is 3 s old. Only a box without a leader went by what it last knew. This one heard its leader often enough, and got no answer in 10 s.

**Not mended.** In 433a1012, a box that is set apart waits 1 s for the answer, and then does as one that is cut off. The simulator's stream tests passed with it. It was taken out, since no test changes or drops a table meanwhile, and the other checks had not run.

**Test.** `crates/sim/src/streams/stories/live.rs`: `known_issue_live_figures_lack_a_streams_rows_for_over_two_minutes_behind_an_uplink_that_loses_nine_tenths`, which was the last case of the test above it.

**Its cost.** Such a box may read a write by an outdated definition, and marks its rows as unconfirmed, as on any island. A write there may still take a second.
