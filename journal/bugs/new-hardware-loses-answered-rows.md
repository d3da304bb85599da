# The runbook for new hardware threw answered rows away

**Found by.** An independent tester (a model).

**How it showed.** 70 of 80 rows went with a sound disk.

**Cause.** A box handed nothing on at SIGTERM, and the runbook kept only the spool.

**Fix.** At SIGTERM a box refuses writes and lists its rows. The runbook also keeps `streams/`.

**Test.** `a_box_that_is_told_to_stop_first_hands_on_its_rows` in `crates/xorcast/tests/processes/deployment/streams.rs`.

**Cost.** A stop takes one listing longer, and up to a minute on a slow grid.
