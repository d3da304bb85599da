# An outdated result was final in queries and copies

**Found by.** An independent reader (a model).

**How it showed.** Only a notice said that it lacked rows.

**Cause.** Only void results counted as provisional.

**Fix.** Under cluster version 2, so do outdated ones, for queries and jobs by hand. Followers mark them. A roll-up is itself outdated, and runs again.

**Test.** `test_an_outdated_result_is_provisional_in_queries_and_copies` in `tests/results/history_check.py`.

**Cost.** Until its rerun, a query of that window needs `--provisional`.
