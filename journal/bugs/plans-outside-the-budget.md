# A plan could take a box past its memory

**Found by.** Reading.

**How it showed.** With a budget of 512 MiB, nine statements with a constant of 32 MiB took the leader to 468 MiB. With a budget of 128 MiB, one took
a box to 206.

**Cause.** A trial allowed 256 MiB whatever the budget. Two queries run at once, and the leader holds each plan as coordinator and as worker. Each
submission was planned in the box once more.

**Fix.** The trial counts the most that planning holds at once, and a statement is refused if that is over a tenth of `memory_mib`. A submission is
planned only in its trial, whose finding has 4 MiB at most. Caches give way to a plan as to any other memory.

**Test.** `no_plan_takes_a_box_past_its_memory` in `crates/xorcast/tests/processes/planning.rs`. Before the fix the large statement was not refused.

**Cost.** A comparison at each allocation. Of 512 MiB a plan may take 51. An `IN` list of 44,000 numbers, which fills the SQL's limit, takes 32, and
10,000 rows of `VALUES` 21. A schedule that was set before is not tried again.

With a budget of 128 MiB, nine statements near the limit took a box to 83 MiB of its own memory. The program's clean pages, which the kernel can drop,
were resident on top of that for a moment, to 153 MiB in all.

**Tried.** Reserving each plan's peak on every box was weighed. It needs a new message, and a suspended job could keep a waiting one out. The whole
grid has one `memory_mib`, so boxes do not differ in what they accept.

**Second reading.** A second reader (a model) found that the test was wrongly made milder. It first ran with 128 MiB, failed at 153, and was moved
to 256. But a box accepts 128, and the manual bounds what is *resident*, the program's pages included. So the first test was right. At ab06273, six statements near the
limit took the largest of three boxes to 160 and 151 MiB of 128, 179 of 160, 165 of 192 and 173 of 256, in one run each. With a constant of no bytes it had 114 of 128.

**The smallest budgets.** Two things were left. For each page of the program that a plan uses, the kernel maps its neighbours, so that a small query made 130 MiB resident. And the allocator kept freed blocks of up to 4 MiB in each thread's heap.
Under 256 MiB, a box now cuts the program's mapping into stripes of a few pages, which the kernel does not map across. It gives those pages back 48 MiB before its limit, and blocks of over 1 MiB at once.

| Limit of 128 MiB, 72 jobs, a lightly optimized build | Largest box, MiB |
|---|---|
| Before | 181 and 189 |
| Stripes of 16 KiB | 131 |
| And pages given back early | 120 to 127 |
| And large blocks given back | 83 to 90 |

The test is `no_plan_takes_a_box_with_the_least_memory_past_it`. Its jobs, which copy a constant of 3 MB again and again, take two to five times as long on a busy machine. A box of 256 MiB or more is as it was.
