# The example collector vouched for its own outage

**Found by.** An independent tester (a model).

**How it showed.** With a slow clock, it said `none` for windows in which it had been off.

**Cause.** Any line proved that the present, by its clock, was heard.

**Fix.** It goes by the readings' times. Those that are far ahead of its clock prove nothing.

**Test.** `check_slow_clock` in `tests/examples/collector_check.py`.

**Cost.** A collector all of whose meters have wrong clocks writes no receipts.
