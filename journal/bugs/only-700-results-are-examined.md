# Only the last 700 results were examined

**Found by.** An independent tester (a model).

**How it showed.** When `--expected` was taken away, meters that had died before those had a share of 0.

**Cause.** The first examination began 700 entries before the feed's end, and did not note that it skipped the rest.

**Fix.** An examination that begins anew goes over all results. If any has expired, a share of 0 is null until `accept-counts`.

**Test.** `the_first_examination_begins_with_the_first_of_any_number_of_results` in `crates/book/tests/state/yardsticks.rs`.

**Cost.** A share of 0 is null while that runs: 36 minutes for a year of quarter hours.
