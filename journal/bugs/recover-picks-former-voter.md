# A recovery chose a box that could not be elected

**Found by.** An independent tester (a model).

**How it showed.** The only log was on a box that had led and then removed itself. `cluster recover` failed each time, and `status` gave no reason.

**Cause.** The newest log was chosen even if its box was no voter in it, and such a box looked for no obstacle.

**Fix.** The recovery names voters that include it. Every box with a log looks for the obstacle.

**Test.** `a_former_voter_with_the_only_log_is_recovered_from` in `crates/catalog/tests/cluster/forcing.rs`.

**Cost.** Nothing measurable.
