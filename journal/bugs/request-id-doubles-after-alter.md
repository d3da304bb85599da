# A repeated request counted twice

**Found by.** An independent tester (a model).

**How it showed.** After any `ALTER`. Also found as `request-id-doubles-rechunked-copy` and `request-id-reset-doubles-rows`.

**Cause.** A load was named by our Parquet file, which has the table's definition, and by the ID at the commit.

**Fix.** Under cluster version 2 it is one file, named by the client's columns and cells. The ID is the one under which rows were added.

**Test.** `test_a_request_counts_once_however_it_is_repeated` in `tests/postgres/clients_check.py`.

**Cost.** In a table with loads of version 1, a request's first file is made twice, to look up [the names that version 1 may have given it](request-in-other-pieces.md).
