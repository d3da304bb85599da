# When all readings stopped, nothing said so

**Found by.** An independent tester (a model).

**How it showed.** Collectors said `none`, and the shipped chain went on from its history.

**Cause.** Only an empty result that did not count was noticed.

**Fix.** A result is not new if one behind it counts no readings, or if it is NULL for every key.

**Test.** `a_result_without_readings_or_without_a_verdict_is_not_new` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** The shipped alert is stale until it has three days of history.
