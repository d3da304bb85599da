# A query that was repeated with its key got a second answer

**Found by** an independent tester (a model).

**How it showed.** 10 and then 20, after a load had added a window to its range.

**Cause.** The check for a load between the choice of windows and the pin also took loads after the pin. The second pin's ID did not have a query's form either, so that job was never forgotten.

**Fix.** With a key, a job is pinned again only if the added windows had rows at its pin. The next ID is a hash of the last.

**Test.** `test_a_repeated_query_is_its_first_job_whatever_came_since` in `tests/results/history_check.py`.

**Cost.** One more read, when the range has gained windows. It needs cluster version 2.
