# The example forecaster showed withdrawn figures, and died when its box stopped

**Found by.** An independent tester (a model).

**How it showed.** It printed a false 9,000 kW that had been withdrawn, while the rerun failed. By reading: a box that stopped during the TLS
handshake, or inside an answer, ended `--follow`.

**Cause.** It never looked at `withdrawn_input`. It took every error of TLS for a wrong certificate, and checked only downloads for a cut.

**Fix.** It waits for the next result, says whether one is provisional, and asks again after any error but one of the certificate.

**Test.** `tests/examples/forecaster_check.py`.

**Cost.** Nothing measurable.
