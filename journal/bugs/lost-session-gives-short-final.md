# A broker's lost session went unnoticed

**Found by.** An independent tester (a model).

**How it showed.** After its restart, 360 of 600 readings were final.

**Cause.** The collector ignored `session present`, and could not tell the box of a loss.

**Fix.** It notes its subscriptions. If the broker has forgotten them, it puts a `.lost` file in front of the later rows, and the box tells the log before it takes those.

**Test.** `tests/streams/senders_check.py`: `test_a_session_that_the_broker_forgot_leaves_its_window_to_an_operator`.

**Cost.** Each restart of a broker without persistence needs `declare-lost`. On a box that is cut off, later rows wait in the inbox for the log.
