# A query saw half of a load

**Found by.** An independent tester (a model).

**How it showed.** 21 of 787 final answers had half of a transaction.

**Cause.** Windows were chosen before the pin. A load in between counted only in those that were known.

**Fix.** They are chosen again after the pin. If there are more, the query pins again, 16 times at most.

**Test.** `test_a_query_sees_a_transaction_whole_or_not_at_all` in `tests/postgres/clients_check.py`.

**Cost.** One more read of the log for each use of a table.
