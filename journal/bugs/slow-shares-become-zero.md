# Shares that were slow to come were shown as 0

**Found by.** An independent tester (a model).

**How it showed.** On a link of 2 Mbit/s the example forecaster showed 0 for a feeder that lacked two thirds of its readings.

**Cause.** A final result waited 3 s for its shares even with `shares=true`, and the example filled in 0 for what was absent.

**Fix.** `shares=true` waits for them. The example leaves an unknown share as NaN.

**Test.** `crates/node/tests/node/shares.rs`: `shares_that_were_asked_for_are_waited_for`.

**Cost.** Such a request takes as long as the box needs to fetch up to five earlier outputs.
