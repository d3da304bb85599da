# A repeated post had another key

**Found by.** An independent tester (a model).

**How it showed.** An alert fired twice.

**Cause.** The key was a digest of the body.

**Fix.** It is one of the change's cursor. See [followers](../followers.md).

**Test.** `test_a_webhook_gets_each_result_once_past_a_rate_limit` in `tests/results/history_check.py`.

**Cost.** None.
