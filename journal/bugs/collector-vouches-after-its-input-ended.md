# The example collector vouched after its input had ended

**Found by.** An independent tester (a model).

**How it showed.** It was held up across a close, and the window was final with 7 of 10 seconds.

**Cause.** It read what was left in the pipe and vouched before it saw the end.

**Fix.** It vouches only if its input is still open after it has read the clock.

**Test.** `tools/check/service/example_collector.py`: `it_does_not_vouch_after_its_input_has_ended`.

**Cost.** None.
