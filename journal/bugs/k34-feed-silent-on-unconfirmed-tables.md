# The feed did not tell that results over unconfirmed tables are outdated

**Found by.** A review of the manual, which said so.

**How it showed.** After a restore or a forced recovery, jobs said `outdated`. A follower's copy had the same results as final.

**Cause.** Readers of a job added the doubt at each read. The feed is stored, and was written only when input changed.

**Fix.** From cluster version 4 on, the doubt and the confirmation each start a walk over the schedule's results, newest first, within each entry's allowance. It compares no input.
Entries that tell only of that are marked `of_confirmation`.

Three things would have broken with the plain fix. A webhook would have got all but the last 1,000 results again, so it passes over marked entries.
Results that outlive `--keep` expire right at the confirmation, and their copies would have stayed provisional for ever, so a follower takes that mark back without the rows.
And the leader examined 32 entries every 2 s for missing shares, so it now passes over those that tell of no commit.

At first it did so for any result. An independent tester (a model) killed a follower whose cursor had passed a revision that the copy lacked, and older, short rows became final.
So the mark now goes only if this process stored that job's rows, or the window has had no other result. Otherwise it stays: `known_issue_a_restarted_follower_keeps_the_mark_of_a_revision_that_has_expired_since`.

**Test.** `the_feed_calls_a_result_outdated_until_the_last_table_behind_it_is_confirmed`, which was a `known_issue_` test, and the three after it in `crates/schedule/src/history/lost_changes_tests/unconfirmed.rs`.
`no_entry_tells_of_all_results_that_are_unconfirmed_or_confirmed` in `crates/book/tests/state/long_chains.rs`, and `crates/xorcast/tests/processes/unconfirmed_copies.rs`.

**Cost.** Two entries for each kept result, and a follower fetches each twice. While over 700 entries wait for their examination, a share without `--expected` can be null.
Results that had expired before are not marked, as their copies could not be fetched again.
