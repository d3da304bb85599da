# A slow log pinned a job without most boxes

**Found by.** An independent tester (a model).

**How it showed.** With receipts on their way when the grace ended, the first job lacked all 18 boxes. On 2,000 boxes it lacked 600 to 1,000.

**Cause.** Boxes were asked whether they were delivering only if at most 2s owed, or if they owed named files. Silence counted as no, and yes counted for 8 s. The list of those that owed was the one that a pin stores, which is cut at 1,000.

**Fix.** All that owe are asked, by segment, and are waited for until they say twice that they have nothing on its way. The question is repeated because a box has empty hands for a moment between two files. The scheduler takes who owes from the input itself, and a missing share takes no box for delivering on the word of a list that was cut. The wait for named files that keep coming stays: a client that pushes has no box to say so. At first the boxes of a poor segment were waited for too. Every window of a storm was then pinned only at the time limit, for files that it would leave out, so they get just the grace.

**Test.** `crates/schedule/src/arrivals.rs`: `a_box_that_is_up_is_given_up_only_on_its_own_word`. `crates/schedule/src/due/tests.rs`, for the list.

**Cost.** 50 ms more for a collector that is late. A box that owes, and is up but silent or busy with other input, now holds the first job for up to 30 s or half of the deadline, in place of 1 or 8 s beyond the grace.
