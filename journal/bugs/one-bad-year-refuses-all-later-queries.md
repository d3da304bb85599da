# One row of 2099 had all later queries refused

**Found by.** An independent tester (a model).

**How it showed.** They needed its window, which had expired.

**Cause.** Past 64 runs, a window's other times were taken for one run, and nothing cleared them.

**Fix.** Only the two nearest runs are joined. They go when a withdrawal empties the window, or with `dismiss` once it has expired.

**Test.** `debts::one_row_of_a_wrong_year_does_not_make_its_window_needed_for_all_time_until_then` of `input`.

**Cost.** None.
