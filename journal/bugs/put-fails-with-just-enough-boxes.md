# A put failed though just enough boxes were up

**Found by.** The simulator: `--seed 59 --delay-ms 400`.

**How it showed.** With s of 2s + 1 boxes lost, a job failed for good: "storing data safely takes 6 boxes, and 5 can do it now".

**Cause.** There were two. A top-up counted on unasked boxes, and the last wait on lagging ones, but nothing on both together. And a box that was asked again while it was still writing that pack refused, and was given up.

**Fix.** Where the lagging boxes cannot be done without, a top-up counts on them, and so does the next attempt with a lower k. A repeated request waits for the first.

**Test.** `a_slow_box_is_waited_for_if_those_that_are_yet_to_be_asked_are_too_few` in `crates/vault/tests/vault/put.rs`, and that seed in `crates/sim/tests/seeds.rs`.

**Cost.** Such a put may take a minute to fail, as one without a top-up always could.
