# After any change of SQL, a feeder that lacked readings had the share 0

**Found by.** An independent tester (a model).

**How it showed.** A schedule was set again with a comment added. A feeder with half its readings had the share 0, and one with none was not listed.

**Cause.** Results of other SQL were no baselines, so every key passed for new.

**Fix.** They are tallied too. A fall from them may be the query's doing, so it gives null. So does having only baselines that cannot be read.

**Test.** `crates/node/tests/node/shares.rs`: `a_key_that_has_fallen_since_the_sql_changed_has_no_share_of_zero`. Its first form failed for another
reason, so it was not seen to fail without the fix.

**Cost.** Up to five more outputs are fetched after a change.
