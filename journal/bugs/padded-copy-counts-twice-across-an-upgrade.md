# A padded `COPY` counted twice across an upgrade

**Found by.** An independent tester (a model), in a fix that was not yet released.

**How it showed.** 0.8.0 took a CSV with a space after each comma. The same bytes came again under the same `xorcast.request_id` after the upgrade, and 3 rows were final as 6.

**Cause.** A request is known by a digest of its cells, and those had come to be trimmed first.

**Fix.** The digest is of the cells as they were sent.

**Test.** `test_a_request_is_known_by_its_cells_as_they_were_sent` in `tests/streams/senders_check.py`.

**Cost.** A padded line is cut twice.
