# A missing file of authorities made the collector panic

**Found by.** An independent tester (a model).

**How it showed.** With `mqtts://`, and `SSL_CERT_FILE` naming no file.

**Cause.** The MQTT library expects the system's authorities to load.

**Fix.** The collector reads that file first, and names it.

**Test.** `tests/streams/ways_in_check.py`: `test_a_missing_file_of_authorities_is_named`.

**Cost.** None.
