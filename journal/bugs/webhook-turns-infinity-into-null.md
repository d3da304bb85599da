# A webhook got null for infinity

**Found by.** An independent tester (a model).

**How it showed.** And an error's text for 24:00 (`webhook-gets-error-text-for-end-of-day`).

**Cause.** Arrow's JSON writer does that.

**Fix.** Both come as text. See [followers](../followers.md).

**Test.** `test_a_webhook_gets_each_result_once_past_a_rate_limit` in `tests/results/history_check.py`.

**Cost.** None.
