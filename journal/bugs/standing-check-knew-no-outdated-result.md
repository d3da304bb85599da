# The check of standing jobs failed now and then on a right answer

**Found by** CI: one analyst's job differed from DuckDB's answer.

**How it showed.** Rarely. With an analyst who submits ten jobs a second it showed once in 435 jobs, and ten times in a run with only roll-ups and four times the corrections.

**Cause.** The fix of K23 makes an outdated result provisional in `results.NAME`, for a job by hand. The check still took that column from the result's own job.
So it was wrong whenever the roll-up was submitted between a correction and its revision. The failed run's record was not kept, so this is the cause of the 11 repeats, which have its signature.

**Fix.** DuckDB is told whether the job doubted the result. A new promise, `outdated_is_provisional`, checks that doubt both ways against the collectors' record. All 11 jobs then had DuckDB's bytes.

**Test.** The forgeries `current_result_doubted` and `outdated_result_trusted`.

**Cost.** None.
