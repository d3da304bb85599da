# A push that came again by time, after its window had expired, counted twice

**Found by** an independent tester (a model).

**How it showed.** One of a pushed file's rows had the next window's time. Once the first window had expired, the file came through a spool. The row was then in both windows' final results, and twice in a final roll-up.

**Cause.** `replace_pushes` took back only parts that were still kept, so no result learnt that it held moved rows.

**Fix.** Under version 2 it also takes back an expired push once its rows count in another window: one that has not expired, or is called refilled. Its result is void. The naive model has the rule too.

**Test.** `a_result_is_void_if_rows_that_were_pushed_into_its_expired_window_go_to_another`.

**Cost.** That window needs a refill to be final again.

**Tried.** Taking it back whenever the file comes again. That voided right results if the other window had expired too (`resent-push-voids-expired-results`).
