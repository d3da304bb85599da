# With 250,000 keys, results could not be read

**Found by.** An independent tester (a model).

**How it showed.** `SELECT *` failed for one window, and the follower with it.

**Cause.** Counting keys for `missing_share` passed its limit of memory.

**Fix.** A result of which over 200,000 keys are read has no shares. A follower gets NULL wherever they cannot be counted.

**Test.** `a_result_with_too_many_keys_is_not_counted`.

**Cost.** A query that names a few keys of such a result still gets their shares, but its `audit export` has NULL.
