# A result that lacked a new source had the share 0

**Found by.** An independent tester (a model).

**How it showed.** A box was announced and delivered nothing. Seven results in a row lacked it, with a share of 0.

**Cause.** A box counted as whole in every earlier result that did not name it as missing.

**Fix.** It is not whole in a result from before the first receipt of one of its sources.

**Test.** `crates/node/tests/node/shares.rs`: `a_box_is_not_judged_by_results_from_before_it_was_a_source`. It was written with the fix, and not run
without it.

**Cost.** Nothing measurable.
