# No schedule ran at the longest round trip

**Found by.** An independent tester (a model).

**How it showed.** At 500 ms between segments, files were acknowledged and no job came.

**Cause.** The survey of clocks waited just 500 ms for each answer, so the leader never learnt the time.

**Fix.** It waits 1 s, the age up to which an answer is of use.

**Test.** `crates/node/tests/node/segments.rs`: `a_schedule_runs_over_the_longest_round_trip_that_is_allowed`.

**Cost.** A survey that meets silent boxes takes half a second longer.
