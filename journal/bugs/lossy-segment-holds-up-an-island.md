# A lossy segment holds up its island's live figures (open)

**Found by.** The storm benchmark on 12 x 5 boxes with s = 2, where the storm took most voters.

**How it showed.** The nine spared segments had no log. Their live figures took 19 s in one window, and did not come in the next.

**Cause.** Only a leader sounds the routes. An island's first box reads the files of every segment that it hears at all, and gives that work five minutes.

**Not done.** The island would need the leader's search for poor segments, and a way to pass over a first box that is itself behind the lossy uplink. Cutting that uplink ends the wait.

**Test.** `known_issue_a_lossy_segment_holds_up_the_live_figures_of_its_island` in `crates/sim/tests/storms.rs`.
