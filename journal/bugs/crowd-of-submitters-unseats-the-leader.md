# Forty clients that submitted a job at once unseated the leader of 2,000 boxes

**Found by.** The benchmark on 40 machines, each of which submits the job. See [the large grid under load](../large-grid-under-load.md).

**How it showed.** Nearly all clients gave up after 30 s. In the second try the leader's segment dropped 800,000 frames, the lead moved, and a job of 30 s took 95.

**Cause.** Three things multiplied. A client asked another box every 200 ms, up to 16, and each box proposed its own copy. Each copy, with 1.2 kB of SQL, went to 24 voters.
The leader bounded only the bytes that were uncommitted, and not their rate, and this traffic goes ahead of all else. Copies that were [refused as overtaken](made-change-says-it-did-nothing.md) came again.

**Fix.** The copies of single short commands take a third of the leader's segment at most (`log/src/room.rs`). Gathered listings and the leader's own commands do not wait behind them.
A client still looks for a live box every 200 ms, but hands its change to another only after half a second, and then after twice as long each time, up to 4 s (`client/turns.rs`).

**Test.** `a_crowd_of_proposers_leaves_the_leader_its_lead_and_half_of_its_segment` in `crates/catalog/tests/cluster/transfers.rs`. They took 98% of it, and now take 47%.

**Cost.** With 25 voters at 20 Mbit/s the log takes 28 such commands a second, where it took 65. A change whose box is paused just as it gets the request is repeated 0.3 s later than before.
