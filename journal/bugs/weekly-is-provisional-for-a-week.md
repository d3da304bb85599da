# A schedule with a lookback was provisional for as long as that lasted

**Found by.** An independent tester (a model).

**How it showed.** Set up by the manual at a quarter past, the weekly comparison had no final result for a week.

**Cause.** A lookback excused windows from before the schedule below it, but not the partial one in which it began.

**Fix.** Under cluster version 2 it excuses a result that lacks nothing but time before a schedule began, at any depth, unless that result is void. Its rows still say that they are provisional.

**Test.** `a_lookback_excuses_the_window_in_which_a_schedule_began_and_nothing_else_of_it` in `crates/book/tests/state/edges_of_results.rs`.

**Cost.** None.
