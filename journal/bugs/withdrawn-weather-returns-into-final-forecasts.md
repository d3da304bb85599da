# A weather file that was in doubt counted in final forecasts

**Found by.** An independent tester (a model).

**How it showed.** A withdrawn weather file was loaded again. A query of its time was refused, but the next forecast was final with its 99 degrees for 9.

**Cause.** The windows after a job's close owe nothing, and nothing asked whether they had files in doubt.

**Fix.** Such a file is among the pin's doubts, so the result is provisional and names it. The window runs again when the file is kept or withdrawn.

**Test.** `a_forecast_that_is_in_doubt_makes_a_result_provisional_until_it_is_kept` in `crates/book/tests/state/forecasts.rs`.

**Cost.** A look at each window ahead, for each job. `doctor` does not name the file until its window has closed.

**Tried.** Weighed, and not built: counting those doubts among every window's gaps. One doubt would then have made a day of final forecasts run again.
