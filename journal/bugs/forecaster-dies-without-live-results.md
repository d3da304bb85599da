# The example forecaster ended without live results

**Found by.** An independent tester (a model).

**How it showed.** A cut of a minute ended `--follow`.

**Cause.** It asked again only after 409 and 503.

**Fix.** A 404 of `/v1/live` has it wait for the log.

**Test.** `tests/examples/forecaster_check.py`.

**Cost.** None.
