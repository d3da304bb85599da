# A webhook never got past a rate limit

**Found by.** An independent tester (a model).

**How it showed.** The first 10 of 40 results came for ever.

**Cause.** The cursor moved once a page.

**Fix.** It moves after each delivery. See [followers](../followers.md).

**Test.** `test_a_webhook_gets_each_result_once_past_a_rate_limit` in `tests/results/history_check.py`.

**Cost.** None.
