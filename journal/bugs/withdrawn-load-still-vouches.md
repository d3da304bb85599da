# A withdrawn load went on vouching

**Found by.** An independent tester (a model).

**How it showed.** After a mistyped year, every window until then was final without a forecast.

**Cause.** Its span was kept without its file.

**Fix.** The table keeps the outermost windows with their files, and a withdrawal takes those out.

**Test.** `loads::an_empty_window_between_loads_gets_a_result_unless_one_of_them_is_withdrawn` of `input`.

**Cost.** The spans that 0.6.0 recorded stay.
