# A job that was suspended at each close never ended, and held up reruns

**Found by.** The service check, in CI.

**How it showed.** `tools/check/run service` failed in 3 runs of 8, and in 1 of 4 on 0.4.0. Two joins shared links of 10 Mbit/s, with a close every 10
s. They sent the same first waves for three minutes. Beside them, a rerun of 1 s took up to 42 s, so windows stayed provisional past the check's
limit.

**Cause.** A suspension ends a try at a stage, and only finished tasks are kept. Each job had two waves on the air, and the tasks of all four pulled
rows at once, so none finished before the next close. The two earlier remedies covered only a long reduce and a large side input.

**Fix.** One rule for all transfers, in `job/src/coordinator/suspension.rs`. A job that loses more tasks than it keeps begins its later tries with
the smallest tasks, which grow by a quarter with each wave. So what is under way is never much more than what has finished. A task that cannot be made
smaller, such as one heavy key, is covered by a last resort: after four fruitless tries a job in the background goes on through suspensions, until it
has finished as many tasks as it has under way.

**Test.** `crates/job/tests/waves/suspensions.rs`: `waves_that_outlast_the_time_between_suspensions_are_made_smaller` and
`a_job_ends_though_none_of_its_transfers_fits_between_suspensions`. Both hung without the fix.

**Cost.** A job that starts small has some more waves. One that stays on shares the air with the schedule in front.

**Tried.** At first any job could stay on. A job on the ordinary threads then kept them from the urgent one, which an existing test caught. Halving
the tasks after each bad try was considered, but would leave a job with tiny tasks long after the suspensions had ended.
