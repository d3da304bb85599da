# A queue that overflowed was taken for a lossy link

**Found by.** The simulator's `boxes_that_are_all_busy_do_not_ask_ever_more_of_each_other`, which missed its time on about one seed in eleven.

**How it showed.** All 12 slow runs of 35 had queue drops, and the leader then sent about twice its usual small frames.

**Cause.** A loss brings second copies for a minute, unless the queue is long. But that was judged when the loss came to light, by when the queue had drained, or it had been another segment's.

**Fix.** No loss counts within 2 s of a long queue, and one loss brings 500 copies at most.

**Test.** `one_moment_of_loss_does_not_double_all_later_calls`, in the link's tests, for the second rule. The first has no test of its own.

**Cost.** A box that loses under one frame in 500 goes without copies for part of the time.
