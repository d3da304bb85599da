# Input expired while its window waited for a lost lookup version or lost SQL

**Found by** an independent tester (a model), also as `outdated-schedule-lets-input-expire`. It came with those two waits, after 0.6.0.

**How it showed.** After a restore or a forced recovery, the operator answered later than a retention. The windows stayed provisional, or had no result, for good.

**Cause.** Expiry spared only windows that wait for a source or a job.

**Fix.** It also spares those that wait for such a word.

**Test.** `input_is_kept_while_its_window_waits_for_a_lost_lookup_version_or_lost_sql`.

**Cost.** That input stays until the operator answers, or the disks are short.
