# Holders swept outputs that they had yet to hand in

**Found by.** An independent tester (a model).

**How it showed.** After a slow recovery, 18 of 29 sampled jobs were committed and could not be read.

**Cause.** A box asked the log what is unlisted before the log had its results.

**Fix.** `Catalog::unlisted` answers only from a leader to which this box had handed in before it asked.

**Test.** `a_box_that_returns_late_is_not_told_that_the_outputs_which_it_holds_are_unlisted` in `crates/catalog/tests/cluster/forcing.rs`.

**Cost.** Nothing measurable.
