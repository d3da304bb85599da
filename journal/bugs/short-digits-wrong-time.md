# A time without its leading zero was read as another

**Found by.** An independent tester (a model).

**How it showed.** Under `%H%M`, `130` was 13:00. Under `%d%m%y`, `10127` was in 2007.

**Cause.** chrono takes one digit for the last field of a pattern.

**Fix.** Numbers that touch must have their full widths. A cell that is one such number, and starts with an hour, a day or a month, gets its leading
zeros back. Any other is refused.

**Test.** `crates/table/tests/local_times.rs`: `numbers_that_touch_keep_their_widths`.

**Cost.** None.
