# An upgrade forgot older highest counts

**Found by.** An independent tester (a model).

**How it showed.** After the upgrade from 0.7.0, a meter that had died eight days before had a share of 0.

**Cause.** As in [the same limit without an upgrade](only-700-results-are-examined.md).

**Fix.** An examination that begins anew goes over all results. If any has expired, a share of 0 is null until `accept-counts`. A grid that 0.8.0 has examined keeps what that found.

**Test.** `the_first_examination_begins_with_the_first_of_any_number_of_results` in `crates/book/tests/state/yardsticks.rs`.

**Cost.** A share of 0 is null while that runs: 36 minutes for a year of quarter hours.
