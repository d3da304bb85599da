# A corrected month unseated every leader

**Found by.** An independent tester (a model).

**How it showed.** With the shipped chain, one load corrected a meter's four weeks. 95 leaders were elected in 345 s, nothing committed, and a restart did not help.

**Cause.** The scheduler looked on the log's thread. It took an alert's windows to be cheap, since the alert has no lookback, and checked 400 in a look. Each compared a forecast with 2,688 results, and unpacked them all anew. A look took 4 to 8 s.

**Fix.** Looks have a thread of their own. A page's size goes by the weight of the whole chain, and a look compares each result once. See [long histories](../long-histories.md).

**Test.** `crates/schedule/src/due/tests.rs`: `twice_the_history_makes_a_look_at_most_twice_the_work`.

**Cost.** One more thread on a box that has led, and two hand-overs between threads in each look.
