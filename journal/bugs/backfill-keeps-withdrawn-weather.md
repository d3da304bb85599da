# A backfill kept withdrawn weather in final results

**Found by.** An independent tester (a model).

**How it showed.** A weather file was withdrawn while 70 windows of a `--forecasts` schedule ran together. Their results had its values, were final and current, and failed their audit.

**Cause.** Such jobs are pinned when they commit, and count if the pin's digest is the one that they ran on. That digest left out the forecasts.

**Fix.** It has them, and the pinned `now()`.

**Test.** `a_job_that_ran_beforehand_does_not_pin_the_same_once_a_forecast_is_withdrawn` in `crates/book/tests/state/forecasts.rs`.

**Cost.** Any new forecast makes the windows of a batch that read it run again.
