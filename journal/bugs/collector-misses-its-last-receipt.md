# The example collector wrote no receipt for a whole last window

**Found by.** An independent tester's script (a model's), which could no longer be set up.

**How it showed.** The input had a reading each second, and ended just after a close. That window stayed provisional.

**Cause.** The pause at the close was measured up to the moment of waking, so it was always a little longer than the usual one.

**Fix.** It is measured up to the close, and the receipt waits as long as that window's lines have taken to come.

**Test.** `it_vouches_at_the_close_unless_a_reading_is_still_due` in `tools/check/service/example_collector.py`.

**Cost.** None.
