# The example collector vouched ahead of a backlog

**Found by.** An independent tester (a model).

**How it showed.** Windows were final and empty.

**Cause.** Any line proved that the present was heard, whatever its time.

**Fix.** It goes by the readings' times. A backlog without a gap now gets its receipts.

**Test.** `check_backlog` in `tests/examples/collector_check.py`. `check_stopped_clock` had only a frozen meter, and now also sends empty lines.

**Cost.** None.
