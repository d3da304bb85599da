# A repeated request counted twice

**Found by.** An independent tester (a model).

**How it showed.** After any `ALTER`. Also found as `request-id-doubles-rechunked-copy` and `request-id-reset-doubles-rows`.

**Cause.** A load was named by our Parquet file, which has the table's definition, and by the ID at the commit.

**Fix.** Under cluster version 2 it is named, and cut into files, by the client's columns and cells. The ID is the one under which rows were added.

**Test.** `test_a_request_counts_once_however_it_is_repeated` in `tests/postgres/clients_check.py`.

**Cost.** A request that is repeated across `cluster upgrade --finalize` counts twice.
