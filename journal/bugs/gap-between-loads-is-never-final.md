# Empty windows between loads were never final

**Found by.** An independent tester (a model).

**How it showed.** An hourly schedule over hourly loads stayed provisional.

**Cause.** Each load vouched only for its own span.

**Fix.** Loads vouch from their first window to their last.

**Test.** `loads::an_empty_window_between_loads_gets_a_result_unless_one_of_them_is_withdrawn` of `input`.

**Cost.** A window between two loads is final and empty until a third brings its rows.
