# A put failed though just enough boxes were up

**Found by.** The simulator: `--seed 59 --delay-ms 400`.

**How it showed.** With s of 2s + 1 boxes lost, a job failed for good: "storing data safely takes 6 boxes, and 5 can do it now".

**Cause.** There were two. A top-up counted on unasked boxes, and the last wait on lagging ones, but nothing on both together. And a box that was asked again while it was still writing that pack refused, and was given up.

**Fix.** Where the lagging boxes cannot be done without, a top-up counts on them, and so does the next attempt with a lower k.

**Still open.** The second cause, with `known_issue_an_output_that_needs_a_slow_box_behind_a_relay_is_refused`. Having the repeated request wait for the first mended it, but a job of `heavy_loss` seed 1 then took 15.4 s. It was taken out, and not told apart from a shift of that seed.

**Test.** `a_slow_box_is_waited_for_if_those_that_are_yet_to_be_asked_are_too_few` in `crates/vault/tests/vault/put.rs`, and that seed in `crates/sim/tests/seeds.rs`.

**Cost.** Such a put may take a minute to fail, as one without a top-up always could.
