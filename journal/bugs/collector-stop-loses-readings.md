# The example collector dropped its readings when it was stopped

**Found by.** An independent tester (a model).

**How it showed.** SIGTERM lost up to a minute of readings, and late ones among them left a final result short.

**Cause.** It had no handler.

**Fix.** On SIGTERM, SIGINT or SIGHUP it reads on until its input ends or 2 s have passed, and sends its file.

**Test.** `tools/check/service/example_collector.py`: `a_stop_loses_no_reading_and_a_start_repeats_none`.

**Cost.** A stop takes up to 2 s.
