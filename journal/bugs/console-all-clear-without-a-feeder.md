# The console gave an all-clear without a feeder

**Found by.** An independent tester (a model).

**How it showed.** A cut-off feeder had no row, and so was not unknown. No release had this.

**Cause.** Only the keys of the newest results were listed.

**Fix.** A key that loses its row stays unknown until a result lacks no readings. A new leader does not know it.

**Test.** `a_key_without_a_row_is_unknown_until_a_result_lacks_no_readings` in `crates/warn/src/sentry.rs`.

**Cost.** A key that has gone for good is listed for as long as some source is missing.
