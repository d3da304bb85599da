# A quick restart stalls a job for two minutes

**Found by** an independent tester (a model).

**How it showed.** The only box of a segment restarted in 0.1 s, after it had answered its order. The result came 136 s after the close, in place of 13.

**Cause.** A box says "not yet" both before its order and after it has lost it. The other segments asked for 120 s, and the coordinator watched only orders that had no answer.

**Fix.** While a pass lasts, the coordinator looks every 2 s at the boxes that have cut the layers. If one has restarted or is down, its segment gets the order again, without its crew. If that fails, the pass is called off.

We did not make the question fail in its place. Its asker cannot tell a lost order from one that is late, and each mistake would repeat the whole pass.

**Test.** `a_segment_that_restarts_after_its_answer_gets_its_order_again`, which timed out before.

**Cost.** One more small order for each delegate that is lost in a pass of over 2 s.
