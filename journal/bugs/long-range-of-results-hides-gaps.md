# Gaps after 10,000 results were not seen

**Found by.** An independent tester (a model).

**How it showed.** A query over 10,016 windows, five of them without a result, was answered as complete.

**Cause.** The walk over the range stopped after 10,001 windows.

**Fix.** The walk stops after 10,000 missing windows, however many have results.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_gap_is_found_after_any_number_of_results`.

**Cost.** Nothing measurable.
