# A webhook got the same rows again when an outdated result became current

**Found by.** An independent tester (a model).

**How it showed.** A late file was withdrawn, and the receiver got a second alert under another key.

**Cause.** The follower passed over `outdated`, but posted every `current`, which is needed only after `void`.

**Fix.** Beside its cursor it keeps the last 1,000 jobs that it posted and did not take back.

**Test.** `test_a_webhook_hears_nothing_of_a_result_that_was_only_outdated`.

**Cost.** One more small file. Without it, the rows are posted again as before.
