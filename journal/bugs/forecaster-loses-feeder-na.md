# The example forecaster lost a feeder called N/A

**Found by.** An independent tester (a model).

**How it showed.** Its load was missing from the frame's groups, and its missing share was 0.

**Cause.** pandas takes such words for missing values, even after a converter.

**Fix.** Only an empty cell is missing.

**Test.** `tests/examples/forecaster_check.py`. Without the fix the feeder's ID was NaN.

**Cost.** Nothing measurable.
