# `--skip-empty` stopped working after a restore

**Found by.** An independent tester (a model).

**How it showed.** Every empty result was posted.

**Cause.** A first result was known by its job's ID.

**Fix.** The change says whether it is a revision. See [followers](../followers.md).

**Test.** `test_a_webhook_gets_each_result_once_past_a_rate_limit` in `tests/results/history_check.py`.

**Cost.** None.
