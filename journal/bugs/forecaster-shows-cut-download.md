# The example forecaster took a cut download for a whole one

**Found by.** An independent tester (a model).

**How it showed.** With urllib3 1.x, a box that died during a download left the example with part of the rows, all with a share of 0.

**Cause.** That library does not check a body against its stated length.

**Fix.** The example compares the length with the result's `output_bytes`, and asks again. It also asks again when its box restarts.

**Test.** `tests/examples/forecaster_check.py`.

**Cost.** Nothing measurable.
