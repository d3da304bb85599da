# A recovered forecast stayed final when its weather was withdrawn

**Found by.** An independent tester (a model).

**How it showed.** A recovery brought back a forecast and lost its weather file. The file was loaded again and then withdrawn, and the forecast stayed final and current.

**Cause.** A pin keeps its forecasts apart from its readings, and the recovery compared only the readings with the log. So the file seemed to have come after the job.

**Fix.** The recovery goes through one list of all that a job read (`State::all_read_by`). A window of forecasts is noted as read by a lost job, and waits for nobody.

**Test.** `a_restored_result_is_void_once_its_lost_forecast_has_come_again_and_been_withdrawn` in `crates/book/tests/state/forecasts.rs`.

**Cost.** Such a result is void after any withdrawal from those windows, as nothing says which files it read.
