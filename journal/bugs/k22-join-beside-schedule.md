# A join never ended beside a schedule

**Found by.** An independent tester (a model).

**How it showed.** On links of 5 Mbit/s with windows of 5 s, a join of 4 s had not ended after 20 minutes.

**Cause.** Each close cut the sending of its side input short, and it began again.

**Fix.** After two such tries the side input is sent once more, and that transfer goes on through suspensions. Boxes keep what they got.

**Test.** `crates/job/tests/waves/one_off.rs`: `side_inputs_arrive_though_they_take_longer_than_the_time_between_suspensions`.

**Cost.** That one transfer shares the air with a scheduled job.
